#!/usr/bin/env python3
"""Holds `what-if` against the real failure, part by part. Exits with 1 if they ever revoke different chains.

    hollowmere generate /tmp/works --chains 5000 --seconds 0
    bench/failover/forecasts.py build/bin/hollowmere /tmp/works --parts 200

After each failure the part comes back, and the revoked chains are asked for again.
"""
from __future__ import annotations

import json
import random
import sys
import time

import trial
from trial import Failure, Json, harness

PROMISE_S = 2


def revoked(cluster: harness.Cluster) -> dict[str, Json]:
    return {status["id"]: status["spec"] for status in cluster.get("/v1/ledger")["chains"]
            if status["state"] == "revoked"}


def is_at_rest(cluster: harness.Cluster) -> bool:
    return not cluster.get("/v1/cluster")["parts"] and all(
        grant["phase"] == "active" for status in cluster.get("/v1/ledger")["chains"] for grant in status["grants"])


def agrees(cluster: harness.Cluster, failure: Failure, how: str) -> tuple[bool, int]:
    """Also gives how many chains were revoked."""
    harness.wait_for(lambda: is_at_rest(cluster), "the plant to come to rest")
    earlier = revoked(cluster)
    forecast = cluster.call("POST", "/v1/what-if", {"nodes": failure.nodes, "links": failure.links})
    foretold = {loss["id"] for loss in forecast["lost"]}
    with trial.inflicted(cluster, failure, how):
        time.sleep(PROMISE_S)
        lost = {name: spec for name, spec in revoked(cluster).items() if name not in earlier}
    if foretold != lost.keys():
        print(f"{failure}: {len(foretold)} foretold and {len(lost)} revoked; "
              f"only foretold {sorted(foretold - lost.keys())[:5]}, only revoked {sorted(lost.keys() - foretold)[:5]}",
              flush=True)
    harness.wait_for(lambda: not cluster.get("/v1/cluster")["parts"], "the plant to be well")
    if lost:
        trial.load(cluster, list(lost.values()))
    return foretold == lost.keys(), len(lost)


def main() -> None:
    parser = trial.arguments(__doc__)
    parser.add_argument("--parts", type=int, help="so many at random; default: all")
    options = parser.parse_args()
    plant, rng = json.loads((options.workload / "plant.json").read_text()), random.Random(options.seed)
    failures = [Failure([node["id"]]) for node in plant["nodes"]]
    failures += [Failure(links=[link["id"]]) for link in plant["links"]]
    if options.parts:
        # Nothing can be done for a device's chains, so those would agree too easily.
        devices = {node["id"] for node in plant["nodes"] if node["kind"] == "device"}
        devices |= {link["id"] for link in plant["links"] if devices & {link["a"], link["b"]}}
        failures = rng.sample([each for each in failures if not devices & {*each.nodes, *each.links}], options.parts)
    with trial.started(options, plant) as cluster:
        trial.load(cluster, [event["chain"] for event in trial.events_of(options)
                             if event["at_ms"] == 0 and "chain" in event])
        results = [agrees(cluster, failure, options.how) for failure in failures]
    print(f"{sum(same for same, _ in results)} of {len(results)} parts agree; {sum(n > 0 for _, n in results)} "
          f"failures revoked {sum(n for _, n in results)} chains")
    sys.exit(not all(same for same, _ in results))


if __name__ == "__main__":
    main()
