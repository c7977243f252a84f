"""Counts the workloads that `schedule` places whole, one put at a time and with --together.

usage: together.py HOLLOWMERE FOLDER [--ledgers]

Each folder below FOLDER that has a plant.json and a scenario.jsonl is one workload. A workload with a chain that is
impossible even on an empty plant is left out. --ledgers leaves a ledger.json in each folder.
"""
from __future__ import annotations

import argparse
import json
import resource
import subprocess
from pathlib import Path
from typing import Any


def schedule(program: Path, folder: Path, *options: str) -> tuple[dict[str, Any], float]:
    """The report, and the CPU seconds of the whole process."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    files = [str(folder / "plant.json"), str(folder / "scenario.jsonl")]
    command = [str(program.resolve()), "schedule", *files, "-o", "json"]
    report = json.loads(subprocess.run([*command, *options], check=True, capture_output=True).stdout)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return report, after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--ledgers", action="store_true")
    args = parser.parse_args()
    singly = 0
    whole: list[float] = []
    short: list[float] = []
    for folder in sorted(path.parent for path in args.folder.rglob("scenario.jsonl")):
        report, _ = schedule(args.program, folder)
        if "impossible" in report["refused_by_reason"]:
            continue
        singly += report["refused"] == 0
        ledger = ["--ledger", str(folder / "ledger.json")] if args.ledgers else []
        report, seconds = schedule(args.program, folder, "--together", *ledger)
        (short if report["refused"] else whole).append(seconds)
        if report["refused"]:
            print(f"{folder.name}: {report['admitted']} of {report['puts']}, in {seconds:.2f} s")
    print(f"Of {len(whole) + len(short)} workloads, {singly} are whole one put at a time, and {len(whole)} together. "
          f"The slowest whole one took {max(whole, default=0):.2f} s of CPU, and the slowest of all "
          f"{max(whole + short, default=0):.2f} s.")


if __name__ == "__main__":
    main()
