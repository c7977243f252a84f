#!/usr/bin/env python3
"""Measures the outages of a storm among 3,000 plain chains, and among 8,000 batched ones, on the same wide links.

usage: batched_outages.py HOLLOWMERE
"""
from __future__ import annotations

import argparse
import json
import random
import subprocess
import tempfile
from pathlib import Path

from batches import Case, adapt_plant, run, with_lists

SEED = 1  # others may draw slower programs, of which 8,000 chains do not fit


def write_workload(program: Path, folder: Path, chains: int, batched: bool) -> None:
    run(program, "generate", folder, "--chains", chains, "--storm", "--seconds", 30, "--seed", SEED)
    plant = json.loads((folder / "plant.json").read_text(encoding="utf-8"))
    adapt_plant(plant, Case())
    (folder / "plant.json").write_text(json.dumps(plant), encoding="utf-8")
    if batched:
        events = [json.loads(line) for line in (folder / "scenario.jsonl").read_text(encoding="utf-8").splitlines()]
        with_lists([event["chain"] for event in events if event["op"] == "put"], Case(), random.Random(SEED))
        (folder / "scenario.jsonl").write_text("".join(json.dumps(event) + "\n" for event in events), encoding="utf-8")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=Path)
    args = parser.parse_args()
    for chains, batched in ((3_000, False), (8_000, True)):
        print(chains, "batched" if batched else "plain", "chains", flush=True)
        with tempfile.TemporaryDirectory() as folder:
            write_workload(args.program.resolve(), Path(folder), chains, batched)
            subprocess.run([args.program.resolve(), "bench", "--part", "outage", "--plant", "plant.json", "--scenario",
                            "scenario.jsonl", "--agents", "24", "--traffic", "0.25"], cwd=folder, check=True)


if __name__ == "__main__":
    main()
