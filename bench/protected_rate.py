#!/usr/bin/env python3
"""Saturates a cluster with changes of protected chains, on a few cores. Prints a line of JSON.

    bench/protected_rate.py build/bin/hollowmere DIR [--cores 8]     DIR has plant.json and scenario.jsonl

Three controllers, eight agents and 256 clients share the cores.
"""
from __future__ import annotations

import argparse
import json
import os
import subprocess
import tempfile
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("dir", type=Path)
    parser.add_argument("--level", default="full", choices=["none", "edge", "full"])
    parser.add_argument("--chains", type=int, default=20_000, help="the first so many of the scenario")
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--seconds", type=int, default=6)
    arguments = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:arguments.cores])
    with (arguments.dir / "scenario.jsonl").open() as lines:
        puts = [event for event in map(json.loads, lines) if event["at_ms"] == 0 and event["op"] == "put"]
    with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as scenario:
        for put in puts[:arguments.chains]:
            print(json.dumps({**put, "chain": {**put["chain"], "protection": arguments.level}}), file=scenario)
        scenario.flush()
        done = subprocess.run([arguments.binary, "bench", "--part", "rate", "--plant", arguments.dir / "plant.json",
                               "--scenario", scenario.name, "--agents", "8", "--clients", "256",
                               "--duration", f"{arguments.seconds}s", "-o", "json"],
                              stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, check=False)
    report = json.loads(done.stdout)["rate"][0]
    run = report["saturation"]
    print(json.dumps({"per_second": run["per_second"], "p99_ms": run["decided_ms"]["p99"], "refused": run["refused"],
                      "failed_checks": [name for name, passed in report["checks"].items() if not passed]}))


if __name__ == "__main__":
    main()
