#!/usr/bin/env python3
"""Loads a live cluster with a scenario's first chains, all protected, and prints the time and the controllers' memory.

usage: protected_load.py DIR [--level full] [--agents 100] [--traffic 0.01]     DIR has plant.json and scenario.jsonl
"""
from __future__ import annotations

import argparse
import json
import re
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/e2e"))
import harness  # noqa: E402


def peak_mib(pid: int) -> int:
    found = re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(found[1]) // 1024 if found else 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--level", default="full", choices=["none", "edge", "full"])
    parser.add_argument("--agents", type=int, default=100)
    parser.add_argument("--traffic", type=float, default=0.01)
    arguments = parser.parse_args()
    with (arguments.dir / "scenario.jsonl").open() as lines:
        events = [{**event, "chain": {**event["chain"], "protection": arguments.level}}
                  for event in map(json.loads, lines) if event["at_ms"] == 0 and event["op"] == "put"]
    with tempfile.TemporaryDirectory() as folder, harness.Cluster(
            Path(folder), arguments.dir / "plant.json", agents=arguments.agents, traffic=arguments.traffic) as cluster:
        began = time.monotonic()
        report = cluster.replay(events)
        took_s = time.monotonic() - began
        summary = cluster.get("/v1/cluster")
        print(json.dumps({"replay_s": round(took_s, 1), "load": report["load"], "chains": summary["chains"],
                          "attention": [row["message"] for row in summary["attention"]],
                          "peak_mib": [peak_mib(process["pid"]) for process in cluster.manifest["controllers"]]}))


if __name__ == "__main__":
    main()
