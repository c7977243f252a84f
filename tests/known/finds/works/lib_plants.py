"""Variants of the steelworks of `hollowmere generate`."""
import random

from lib import generate


def stations(count, seed, cameras=(2, 3, 4, 6, 8), batched=True, spare_one=True, most_sinks=3):
    """The steelworks with wide links, and its stations. Half run a model on each picture and fuse all verdicts but one;
    half have one model for all pictures."""
    plant, chains = generate("--seed", seed, "--chains", count, *["--programs", 12] * batched)
    kinds, rng, by_cell, plcs, found = (
        {node["id"]: node["kind"] for node in plant["nodes"]},
        random.Random(seed),
        {},
        {},
        [],
    )
    for link in plant["links"]:
        link["mbps"] = 100_000 if kinds[link["a"]] == kinds[link["b"]] else 10_000

    def pair(name):
        return (name.split("-")[0], int(name.split("-")[1][1:]) // 2)

    for name in kinds:
        if kinds[name] == "device":
            (by_cell if "-cam" in name else plcs).setdefault(pair(name), []).append(name)
    for chain in chains:
        near = by_cell[pair(chain["source"])]
        own = rng.sample(near, min(len(near), rng.choice(cameras)))
        views = [dict(chain["stages"][0], name=f"view{i}", **{"from": [camera]}) for i, camera in enumerate(own)]
        fuse = {
            "from": [view["name"] for view in views],
            "wcet_us": 250,
            "out_bytes": 128,
            **({"min_inputs": len(own) - 1} if spare_one else {}),
        }
        stages = (
            views + [fuse]
            if len(found) % 2
            else [{"wcet_us": 125 * rng.randint(12, 56), "out_bytes": 128, "needs": ["gpu"]}]
        )
        found.append(
            {
                "id": chain["id"],
                "sources": [{"node": camera, "bytes": min(chain["bytes"], 32_000)} for camera in own],
                "stages": stages,
                "sinks": [{"node": plc} for plc in plcs[pair(chain["source"])][: rng.randint(1, most_sinks)]],
                "deadline_us": min(200_000, chain["deadline_us"] + 60_000),
                "priority": chain.get("priority", 5),
            }
        )
    return plant, found


def protected_works(seed, slow_us=1_000_000, protection="edge", count=3000):
    """The steelworks' chains. One in five has a long period, one in ten has no protection, and the rest have."""
    plant, chains = generate("--seed", seed, "--chains", count)
    for chain in chains:
        chain["stages"][0]["wcet_us"] = chain["stages"][0]["wcet_us"] * 3000 // count
    plant["hyperperiod_us"] = slow_us
    for chain in chains[3::5]:
        chain["period_us"] = slow_us
    return plant, [dict(chain, protection=protection) if index % 10 else chain for index, chain in enumerate(chains)]
