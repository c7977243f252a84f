#!/usr/bin/env python3
"""Stops switches one by one on a cluster that machines.py has started, and counts what protected chains lose.

    machines_switches.py works DIR                                       a plant of rings, and chains for it
    machines_switches.py disturb DIR HOST --logs FOLDER --start TIME     on each machine of agents
    machines_switches.py watch DIR --start TIME                          on a client

It takes switches that have no device, and an agent of their own. For each it prints how many of the chains that crossed
it lost each number of cycles, why, and how many lost more than their status's gap_us. Misses from jitter are left out,
and so are chains that are exposed to the switch.
"""
import argparse
import json
import random
from collections import Counter
from pathlib import Path

from controller_pauses import SETTLE_S, Api, Json, Round, agent_pids, api_of, inflict
from machines_site import Site, sleep_until

REST_S = 9.0  # for chains to be protected again


def write_works(folder: Path, seed: int) -> None:
    """A backbone ring of 12 switches. Between each two hangs a line of six, whose chains end up to three lines away."""
    nodes: list[Json] = []
    links: list[Json] = []

    def add(name: str, kind: str, *neighbours: str, **fields: int) -> None:
        nodes.append({"id": name, "kind": kind, **fields})
        links.extend({"id": f"{name}:{far}", "a": name, "b": far, "mbps": 10_000, "delay_us": 5, "jitter": "slight"}
                     for far in neighbours)

    for line in range(12):
        row = [f"core{line}", *(f"sw{line}-{place}" for place in range(6)), f"core{(line + 1) % 12}"]
        add(row[0], "switch", row[-1])
        for place in range(6):
            add(row[place + 1], "switch", row[place], *row[-1:] * (place == 5))
            add(f"edge{line}-{place}", "edge", *row[place:place + 2], lanes=4)
            for device in ("cam", "plc"):
                add(f"{device}{line}-{place}", "device", row[place + 1])
    dice = random.Random(seed)
    specs = [{"id": f"c{number}", "source": f"cam{number % 12}-{dice.randrange(6)}", "bytes": 8_000,
              "sink": f"plc{(number + dice.randrange(4)) % 12}-{dice.randrange(6)}", "protection": "full",
              "deadline_us": dice.choice([50_000, 100_000, 200_000]), "stages": [{"wcet_us": 1_000, "out_bytes": 128}]}
             for number in range(1_200)]
    folder.mkdir(parents=True)
    (folder / "plant.json").write_text(json.dumps({
        "name": "rings", "cycle_us": 10_000, "slot_us": 125, "clock_error_us": 1, "jitter_independent": True,
        "jitter": {"slight": {"exponential_p99_us": 200}}, "nodes": nodes, "links": links}))
    (folder / "scenario.jsonl").write_text("".join(json.dumps({"at_ms": 0, "op": "put", "chain": spec}) + "\n"
                                                   for spec in specs))


def draw_rounds(site: Site, options: argparse.Namespace) -> list[Round]:
    plant = json.loads((site.folder / "plant.json").read_text())
    kinds = {node["id"]: node["kind"] for node in plant["nodes"]}
    with_devices = {link[end] for link in plant["links"] for end in "ab"
                    if "device" in (kinds[link["a"]], kinds[link["b"]])}
    switches = [name for agent in site.agents for name in agent["nodes"]
                if len(agent["nodes"]) == 1 and kinds[name] == "switch" and name not in with_devices]
    chosen = random.Random(options.seed).sample(switches, options.rounds)
    times = [options.start + number * (SETTLE_S + REST_S) for number in range(options.rounds)]
    return [Round(at, 0, "none", name, at) for at, name in zip(times, chosen)]


def follow(api: Api, each: Round, cycle_us: int) -> None:
    sleep_until(each.at - 1.5)
    ledger, before = api.get("/v1/ledger"), api.counts()
    sleep_until(each.at + SETTLE_S - 3)
    since = api.counts() - before
    losses, causes, over = Counter[int](), Counter[str](), []
    for status in ledger["chains"]:
        name, crosses = status["id"], any(hop.get("from") == each.node for grant in status["grants"]
                                          for hop in grant["hops"])
        if status["state"] == "running" and crosses and each.node not in status["exposed"]["nodes"]:
            lost = since[name, "cycles"] - since[name, "on_time"] - since[name, "jitter"]
            losses[lost] += 1
            causes += Counter({cause: since[name, cause] for cause in ("lost", "no_grant", "host_lag")})
            if lost * status["spec"].get("period_us", cycle_us) > status["gap_us"]:
                over.append((name, lost, status["gap_us"]))
    print(json.dumps({"switch": each.node, "chains_by_lost_cycles": dict(sorted(losses.items())),
                      "causes": causes, "over_gap_us": len(over), "such_as": over[:3]}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("part", choices=["works", "disturb", "watch"])
    parser.add_argument("dir", type=Path)
    parser.add_argument("host", nargs="?")
    parser.add_argument("--logs", type=Path)
    parser.add_argument("--start", type=float, help="as `date +%%s` gives it")
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if options.part == "works":
        return write_works(options.dir, options.seed)
    site = Site(options.dir)
    if options.part == "disturb":
        return inflict(draw_rounds(site, options), [], agent_pids(site, options))
    for each in draw_rounds(site, options):
        follow(api_of(site), each, json.loads((site.folder / "plant.json").read_text())["cycle_us"])


if __name__ == "__main__":
    main()
