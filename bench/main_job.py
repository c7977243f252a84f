#!/usr/bin/env python3
"""Runs `hollowmere bench` with several builds in turn, on one seed after another, and prints a table of its figures.

    bench/main_job.py now=build/bin/hollowmere released=../released/build/bin/hollowmere --seeds 71 72 73

Each cell has one number for each seed. The rate is taken twice: with the benchmark's own 512 clients, and with 2,048.
"""
from __future__ import annotations

import argparse
import json
import subprocess
from collections import defaultdict
from typing import Any


def figures_of(binary: str, *options: Any) -> dict[str, Any]:
    """A run whose checks fail still gives its figures, and says so in `checks_passed`."""
    done = subprocess.run([binary, "bench", "-o", "json", *map(str, options)], stdout=subprocess.PIPE,
                          stderr=subprocess.DEVNULL)
    if not done.stdout:
        return {"checks_passed": False}
    figures: dict[str, Any] = json.loads(done.stdout)["figures"]
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("builds", nargs="+", metavar="NAME=BINARY")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    options = parser.parse_args()
    builds = dict(build.split("=", 1) for build in options.builds)
    table: dict[str, dict[str, list[Any]]] = defaultdict(lambda: defaultdict(list))
    for seed in options.seeds:
        for name, binary in builds.items():
            crowd = figures_of(binary, "--seed", seed, "--part", "rate", "--clients", 2048)
            figures = figures_of(binary, "--seed", seed) | {f"2048_{key}": value for key, value in crowd.items()}
            for figure, value in figures.items():
                table[figure][name].append(round(value, 2) if isinstance(value, float) else value)
    print("| Figure |", " | ".join(builds), "|\n|---" + "|---" * len(builds) + "|")
    for figure, cells in table.items():
        print(f"| {figure} |", " | ".join("; ".join(map(str, cells[name])) for name in builds), "|")


if __name__ == "__main__":
    main()
