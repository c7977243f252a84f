"""Small random plants that mix passive switches, switches with agents and hosted devices, with a scenario for each."""
import random

PROFILES = {"port": {"table": [[3, 0.2], [20.5, 0]]}, "host": {"table": [[100, 0.1], [400, 1e-3], [900, 0]]},
            "noisy": {"exponential_p99_us": 300}}


def _plant(dice):
    nodes, links = {}, []

    def cable(a, b, speeds):
        links.append({"id": f"l{len(links)}", "a": a, "b": b, "mbps": dice.choice(speeds),
                      "delay_us": dice.randint(0, 9), "reservable": dice.choice([0.8, 0.95, 1]),
                      "jitter": dice.choice([None, "port"])})

    switches = [f"sw{index}" for index in range(dice.randint(1, 7))]
    for index, name in enumerate(switches):
        nodes[name] = {"kind": "switch"}
        if index == 0 or dice.random() < 0.8:
            port = dice.choice([16_000, 64_000, 512_000])
            nodes[name] |= {"passive": True, "buffer_bytes": port * dice.choice([1, 2, 8]), "port_buffer_bytes": port}
        for other in dice.sample(switches[:index], min(index, dice.randint(1, 2))):
            cable(other, name, [1_000, 1_000, 10_000])
    edges, devices = [f"edge{index}" for index in range(dice.randint(2, 5))], [f"dev{index}" for index in range(8)]
    for name in edges + devices:
        nodes[name] = {"kind": "edge", "lanes": dice.randint(1, 3)} if name in edges else {"kind": "device"}
        nodes[name] |= {key: dice.choice([None, "host", "noisy"]) for key in ("jitter", "stall")}
        nodes[name]["send_window_us"] = dice.choice([0, 100, 250])
        if name in devices and dice.random() < 0.1:
            nodes[name]["host"] = [dice.choice(edges)]
            cable(name, nodes[name]["host"][0], [1_000])
            continue
        first, *others = dice.sample(switches, min(len(switches), dice.choice([1, 1, 2])))
        beside = sorted({link[end] for link in links if first in (link["a"], link["b"]) for end in "ab"})
        hosts = [one for one in beside if nodes[one]["kind"] != "device" and not nodes[one].get("passive")]
        if name in devices and nodes[first].get("passive") and hosts and dice.random() < 0.4:
            nodes[name]["host"] = dice.sample(hosts, min(len(hosts), 2))
        for switch in (first, *others):
            cable(name, switch, [1_000, 2_500] if name in edges else [100, 1_000, 1_000])
    for node in nodes.values():
        if not node.get("passive") and "host" not in node:
            node["carry_mbps"] = dice.choice([200, 400, 2_500])
    return {"cycle_us": 10_000, "slot_us": dice.choice([50, 125, 250]), "hyperperiod_us": 100_000, "clock_error_us": 2,
            "jitter_independent": dice.random() < 0.5, "jitter": PROFILES, "links": links,
            "nodes": [{"id": name, **node} for name, node in nodes.items()]}, devices


def _chain(dice, name, devices):
    def size():
        return dice.choice([0, 64, 1_500, 1_501, 9_000, 60_000, 200_000])

    def stage(index, **more):
        return {"name": f"s{index}", "program": f"p{index}", "out_bytes": dice.choice([64, 64, size()]),
                "wcet_us": dice.choice([200, 900, [600, 800, 1_000]]), **more}

    chain = {"id": name, "deadline_us": dice.randint(4_000, 70_000), "attached": dice.random() < 0.3,
             "priority": dice.randint(0, 9)}
    chain |= dice.choice([{}, {}, {"period_us": 5_000}, {"period_us": 50_000}, {"rate_hz": 30}, {"release_us": 1_000}])
    chain |= dice.choice([{}, {}, {}, {"standby": True}, {"protection": "edge"}, {"protection": "full"}])
    if dice.random() < 0.7:
        return chain | {"source": dice.choice(devices), "sink": dice.choice(devices), "bytes": size(),
                        "stages": [stage(index) for index in range(dice.choice([0, 1, 1, 2]))]}
    sources, sinks = dice.sample(devices, 2), dice.sample(devices, 2)
    join = {"from": ["s0", "s1", sources[1]], **dice.choice([{}, {"min_inputs": 2}])}
    return chain | {"sources": [{"node": node, "bytes": size()} for node in sources],
                    "stages": [stage(0, **{"from": sources[:1]}), stage(1, **{"from": sources[:1]}), stage(2, **join)],
                    "sinks": [{"node": sinks[0]}, {"node": sinks[1], "from": dice.choice([sources[0], "s0", "s2"])}]}


def plant_and_scenario(seed):
    """The plant is filled, and then chains move and retire while parts fail and come back."""
    dice = random.Random(seed)
    plant, devices = _plant(dice)
    events = [{"op": "put", "chain": _chain(dice, f"c{index}", devices)} for index in range(40)]
    for _ in range(dice.randint(0, 3)):
        kind = dice.choice(["nodes", "links"])
        part = {kind: [dice.choice(plant[kind])["id"]]}
        events += [{"op": "fail", "how": "kill", **part}, {"op": "retire", "id": f"c{dice.randrange(40)}"}]
        events += [{"op": "put", "chain": _chain(dice, f"c{dice.randrange(50)}", devices)} for _ in range(5)]
        events += [{"op": "restore", **part}] * dice.randint(0, 1)
    return plant, [{"at_ms": 100 * index, **event} for index, event in enumerate(events)]
