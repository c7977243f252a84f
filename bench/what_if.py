#!/usr/bin/env python3
"""Holds `what-if` against real failures: it asks, fails the part, and compares the chains that are revoked.

    bench/what_if.py WORKLOAD [--parts 200] [--agents N]

Without --parts it fails every edge node, switch and link in turn. After each, the part is restored and the revoked
chains are put again, so the plant stays as full as it was. Exits with 1 if any forecast was wrong.
"""
from __future__ import annotations

import argparse
import json
import random
import sys
import tempfile
import time
from pathlib import Path

from outage import Cluster, Fault, Json, injected
from harness import wait_for

DOWN_S = 1.5


def revoked(cluster: Cluster) -> dict[str, Json]:
    return {status["id"]: status["spec"] for status in cluster.get("/v1/ledger")["chains"]
            if status["state"] == "revoked"}


def is_at_rest(cluster: Cluster) -> bool:
    return not cluster.get("/v1/cluster")["parts"] and all(
        status["state"] != "displaced" and all(grant["phase"] == "active" for grant in status["grants"])
        for status in cluster.get("/v1/ledger")["chains"])


def compare(cluster: Cluster, fault: Fault) -> tuple[set[str], set[str]]:
    """Returns the chains that were foretold to be revoked, and those that were."""
    wait_for(lambda: is_at_rest(cluster), "the plant to come to rest")
    forecast = cluster.call("POST", "/v1/what-if", {"nodes": fault.nodes, "links": [link["id"] for link in fault.links]})
    with injected(cluster, fault, False):
        time.sleep(DOWN_S)
        lost = revoked(cluster)
    wait_for(lambda: not cluster.get("/v1/cluster")["parts"], "the part to come back")
    for name, spec in lost.items():
        cluster.call("DELETE", f"/v1/chains/{name}")
        cluster.request("PUT", f"/v1/chains/{name}", spec)
    return {loss["id"] for loss in forecast["lost"]}, set(lost)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", type=Path, help="a folder with plant.json and scenario.jsonl")
    parser.add_argument("--parts", type=int, help="so many, drawn at random")
    parser.add_argument("--agents", type=int, help="as for `up`")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    plant = json.loads((options.workload / "plant.json").read_text())
    events = [json.loads(line) for line in (options.workload / "scenario.jsonl").read_text().splitlines()]
    faults = [Fault("node", [node["id"]]) for node in plant["nodes"] if node["kind"] != "device"]
    faults += [Fault("link", links=[link]) for link in plant["links"]]
    if options.parts:
        faults = random.Random(options.seed).sample(faults, options.parts)
    wrong = costly = total = 0
    with (tempfile.TemporaryDirectory(prefix="hollowmere-what-if-") as folder,
          Cluster(Path(folder), plant, agents=options.agents, traffic=0.01) as cluster):
        cluster.replay([event for event in events if event["op"] == "put" and event["at_ms"] == 0])
        for fault in faults:
            foretold, real = compare(cluster, fault)
            wrong, costly, total = wrong + (foretold != real), costly + bool(real), total + len(real)
            if foretold != real:
                print(f"{(fault.nodes or [fault.links[0]['id']])[0]}: {len(foretold)} foretold, {len(real)} revoked,",
                      f"{len(foretold & real)} of both", flush=True)
    print(f"{len(faults) - wrong} of {len(faults)} forecasts were right; {costly} failures revoked {total} chains")
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main())
