#!/usr/bin/env python3
"""One site against four on one group of controllers: a decision, a repair, memory and a restart.

    bench/scale/sites.py [--seed N] [SITES ...]

A site has 10,000 edge nodes, 75,000 chains and 32 agents. Each plant gets 200 changes a second, and loses 40 edge nodes
meanwhile.
"""
from __future__ import annotations

import argparse
import json
import random
import tempfile
from operator import itemgetter
from pathlib import Path

from rig import Json, Workload, controllers_in, harness, restart_s


def measure(folder: Path, sites: int, seed: int) -> Json:
    harness.run("generate", folder, "--edge-nodes", 10_000 * sites, "--seconds", 8, "--changes-per-second", 200,
                "--seed", seed)
    workload = Workload(folder)
    events = workload.events()
    edges = [node["id"] for node in workload.plant()["nodes"] if node["kind"] == "edge"]
    fault = {"at_ms": 6000, "op": "fail", "how": "pause", "nodes": random.Random(seed).sample(edges, 40)}
    with harness.Cluster(folder / "run", workload.plant_file, 3, 32 * sites, 0.01 / sites) as cluster:
        load = cluster.replay([event for event in events if event["at_ms"] == 0])["load"]
        report = cluster.replay(sorted([event for event in events if event["at_ms"] > 0] + [fault],
                                       key=itemgetter("at_ms")))
        memory = max(member.memory_mib() for member in controllers_in(cluster.dir / "cluster.json"))
        return {"sites": sites, "load": load, "decided_ms": report["waits_ms"]["decided"],
                "repair": report["faults"][0], "false_alarms": report["false_alarms"], "memory_mib": memory,
                "restart_s": restart_s(cluster)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("sites", nargs="*", type=int, default=[1, 4])
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    for sites in arguments.sites:
        with tempfile.TemporaryDirectory(prefix="sites-") as folder:
            print(json.dumps(measure(Path(folder), sites, arguments.seed)), flush=True)


if __name__ == "__main__":
    main()
