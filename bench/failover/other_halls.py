#!/usr/bin/env python3
"""Silences edge nodes one at a time, and times the puts of a small chain in another zone meanwhile.

    hollowmere generate /tmp/works && bench/failover/other_halls.py build/bin/hollowmere /tmp/works --traffic 0

With `--copies 2` every chain is offered twice, which fills the plant.
"""
from __future__ import annotations

import json
import random
import time

from trial import Failure, Json, arguments, events_of, harness, inflicted, load, started

WATCHED_S = 2.5


def waits_ms(cluster: harness.Cluster, chain: Json) -> list[float]:
    waits, until = [], time.monotonic() + WATCHED_S
    while (began := time.monotonic()) < until:
        cluster.call("PUT", f"/v1/chains/{chain['id']}", chain)
        waits.append(1e3 * (time.monotonic() - began))
        cluster.call("DELETE", f"/v1/chains/{chain['id']}")
        time.sleep(0.02)
    return sorted(waits)


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--copies", type=int, default=1)
    parser.add_argument("--failures", type=int, default=5)
    options = parser.parse_args()
    plant = json.loads((options.workload / "plant.json").read_text())
    zones = {node["id"]: node.get("zone") for node in plant["nodes"]}
    chains = [event["chain"] for event in events_of(options) if event["at_ms"] == 0 and event["op"] == "put"]
    edges = [node["id"] for node in plant["nodes"] if node["kind"] == "edge"]
    with started(options, plant) as cluster:
        load(cluster, [chain | {"id": f"{chain['id']}-{copy}"} for copy in range(options.copies) for chain in chains])
        print(len(cluster.get("/v1/ledger")["chains"]), "chains")
        for edge in random.Random(options.seed).sample(edges, options.failures):
            far = next(chain for chain in chains if zones[chain["source"]] != zones[edge])
            small = {"id": "small", "bytes": 100, "deadline_us": 60_000, "stages": [{"wcet_us": 100, "out_bytes": 8}]}
            with inflicted(cluster, Failure(nodes=[edge]), options.how):
                waits = waits_ms(cluster, far | small)
            print(f"{edge}: {len(waits)} puts, median {waits[len(waits) // 2]:.0f} ms, longest {waits[-1]:.0f} ms")
            # Its empty lanes would be room for the next failure's chains.
            cluster.call("POST", "/v1/maintenance", {"action": "cordon", "nodes": [edge]})


if __name__ == "__main__":
    main()
