#!/usr/bin/env python3
"""Times `hollowmere history` after a plant has been loaded, changed and has lost an area's edge nodes.

    hollowmere generate /tmp/site --edge-nodes 10000 --seconds 0
    bench/history.py /tmp/site
"""
from __future__ import annotations

import argparse
import json
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests/e2e"))
import harness  # noqa: E402

REPEATS = 5
AREA = 40


def live_a_night(cluster: harness.Cluster, workload: Path) -> str:
    """Returns the id of a chain that was displaced."""
    events = map(json.loads, (workload / "scenario.jsonl").read_text().splitlines())
    specs = [event["chain"] for event in events if event["at_ms"] == 0]
    urgent = [{**spec, "priority": 9} for spec in specs[::10]]
    for message, chains in (("the first load", specs), ("more urgent", urgent)):
        cluster.cli("apply", "-f", "-", "-m", message, stdin=json.dumps(chains), expect=None)
    area = [node["id"] for node in cluster.get("/v1/plant")["nodes"] if node["kind"] == "edge"][:AREA]
    cluster.replay([{"at_ms": 0, "op": "fail", "how": "pause", "nodes": area}])
    return str(harness.wait_for(lambda: cluster.get("/v1/activity")["failovers"])[0]["longest"][0]["id"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", type=Path, help="a folder from `hollowmere generate`")
    parser.add_argument("--traffic", type=float, default=0.01)
    parser.add_argument("--show", action="store_true", help="print the story too")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, harness.Cluster(
            Path(folder), options.workload / "plant.json", agents=16, traffic=options.traffic) as cluster:
        chain = live_a_night(cluster, options.workload)
        print(f"{len(cluster.cli_json('history')['entries'])} entries; median and worst of {REPEATS}, in ms")
        calls: list[list[str]] = [[], ["--all"], ["-o", "json"], [chain], ["--since", "1s"]]
        for arguments in calls:
            times = []
            for _ in range(REPEATS):
                start = time.perf_counter()
                cluster.cli("history", *arguments)
                times.append(1e3 * (time.perf_counter() - start))
            print(f"history {' '.join(arguments):20} {statistics.median(times):8.0f} {max(times):8.0f}")
        if options.show:
            print(cluster.cli("history").stdout)


if __name__ == "__main__":
    main()
