"""Counts the puts that `schedule` refuses, without and with --make-room.

usage: make_room.py HOLLOWMERE FOLDER...

Each FOLDER has a plant.json and a scenario.jsonl, and gets the last ledger as ledger.json.
"""
from __future__ import annotations

import sys
from pathlib import Path

from together import schedule


def main() -> None:
    program, *folders = map(Path, sys.argv[1:])
    for folder in folders:
        runs: list[list[str]] = [[], ["--make-room", "--ledger", str(folder / "ledger.json")]]
        for options in runs:
            report, seconds = schedule(program, folder, *options)
            print(f"{folder.name} {' '.join(options[:1])}: refused {report['refused']} of {report['puts']} "
                  f"({report['refused'] / report['puts']:.2%}), {report['moved_to_make_room']} moves, "
                  f"{seconds:.1f} s of CPU, longest plan {report['planning_us']['max'] / 1000:.0f} ms", flush=True)


if __name__ == "__main__":
    main()
