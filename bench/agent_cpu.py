#!/usr/bin/env python3
"""Compares the processor time that the agents of several builds need to carry a plant's chains, or none.

    bench/agent_cpu.py --agents 2 build/bin/hollowmere ../other/build/bin/hollowmere
    bench/agent_cpu.py --agents 1000 --edge-nodes 10000 --idle build/bin/hollowmere

The builds take turns. Each figure is in cores, for all agents together.
"""
from __future__ import annotations

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path


def cpu_seconds(pids: list[int]) -> float:
    return sum(int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) for pid in pids) / 1e9


def measure(binary: str, options: argparse.Namespace) -> float:
    def run(*arguments: str | Path) -> None:
        subprocess.run([binary, *arguments], check=True, stdout=subprocess.DEVNULL)

    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        run("generate", folder, "--seconds", "1", "--edge-nodes", str(options.edge_nodes))
        run("up", folder / "plant.json", "--dir", folder / "cluster", "--agents", str(options.agents))
        try:
            if not options.idle:
                run("replay", folder / "scenario.jsonl", "--dir", folder / "cluster")
            pids = [agent["pid"] for agent in json.loads((folder / "cluster/cluster.json").read_text())["agents"]]
            time.sleep(4)  # the agents spread out over the controllers
            began, before = time.monotonic(), cpu_seconds(pids)
            time.sleep(options.seconds)
            took = time.monotonic() - began
            return (cpu_seconds(pids) - before) / took
        finally:
            run("down", "--dir", folder / "cluster")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binaries", nargs="+")
    parser.add_argument("--agents", type=int, default=2)
    parser.add_argument("--edge-nodes", type=int, default=400)
    parser.add_argument("--idle", action="store_true", help="load no chains")
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    for _ in range(options.rounds):
        for binary in options.binaries:
            print(f"{measure(binary, options):.2f}  {binary}", flush=True)


if __name__ == "__main__":
    main()
