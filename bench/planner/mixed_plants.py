#!/usr/bin/python3
"""Counts the chains that `schedule` holds where large pictures run beside control loops, and prints a Markdown table.

For each plant of plants.py, and for `generate --topology campus`, the chains come in random order, sorted by period,
and together. The first run is also continued with 10,000 further changes. The best run shows what fits, and a
linear program bounds what could. Chains that are `impossible` even by themselves are left out of the bound.
Every ledger is verified. `scripts/setup.sh bench` installs the solver.
"""
from __future__ import annotations

import argparse
import json
import random
import subprocess
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import passive_switches
import plants
from upper_bound import upper_bound

Json = dict[str, Any]
CHANGES = 10_000
GENERATED_NODES = 200


def put(chain: Json) -> Json:
    return {"at_ms": 0, "op": "put", "chain": chain}


def period_us(chain: Json) -> float:
    return float(1e6 / chain["rate_hz"] if "rate_hz" in chain else chain["period_us"])


def churned(chains: list[Json], rng: random.Random) -> list[Json]:
    """Chains retire, come back and get new programs. At most one in 20 is away, and at the end all are put again."""
    events, present = [put(chain) for chain in chains], list(chains)
    away: list[Json] = []
    while len(events) < len(chains) + CHANGES:
        choice, index = rng.randrange(3), rng.randrange(len(present))
        if choice == 0 and len(away) < len(chains) // 20:
            away.append(present.pop(index))
            events.append({"at_ms": 0, "op": "retire", "id": away[-1]["id"]})
        elif choice == 1 and away:
            present.append(away.pop(rng.randrange(len(away))))
            events.append(put(present[-1]))
        elif choice == 2:
            present[index] = present[index] | {"stages": [next_version(stage) for stage in present[index]["stages"]]}
            events.append(put(present[index]))
    return events + [put(chain) for chain in rng.sample(present + away, len(chains))]


def next_version(stage: Json) -> Json:
    name = stage.get("program", "model")
    return stage | {"program": name.removesuffix("+") if name.endswith("+") else name + "+"}


def measure(args: argparse.Namespace, family: str, seed: int) -> str:
    folder = args.folder / f"{family}-{seed}-{args.load}"
    plant, ledger = folder / "plant.json", folder / "ledger.json"

    def run(*command: object) -> bytes:
        return subprocess.run([str(part) for part in command], check=True, stdout=subprocess.PIPE).stdout

    def schedule(events: list[Json], *options: str) -> tuple[int, list[Json]]:
        scenario = folder / "events.jsonl"
        scenario.write_text("".join(json.dumps(event) + "\n" for event in events), encoding="utf-8")
        report = json.loads(run(args.program, "schedule", plant, scenario, "--ledger", ledger, "-o", "json", *options))
        run(args.program, "verify", plant, ledger)
        if args.checker:
            run(args.checker, plant, ledger)
        statuses = json.loads(ledger.read_text(encoding="utf-8"))["chains"]
        return sum(status["state"] in ("admitted", "running") for status in statuses), report["refusals"]

    if family == "generated":
        run(args.program, "generate", folder, "--topology", "campus", "--edge-nodes", GENERATED_NODES, "--seconds", 0,
            "--chains", round(15 * GENERATED_NODES * args.load), "--seed", seed)
    else:
        plants.FAMILIES[family](seed, args.load).save(folder)
    if args.passive:
        passive_switches.make_passive(passive_switches.Case(family), folder)
        plant = folder / "passive.json"
    events = map(json.loads, (folder / "scenario.jsonl").read_text(encoding="utf-8").splitlines())
    chains = [event["chain"] for event in events if event["at_ms"] == 0]
    held, refusals = schedule([put(chain) for chain in chains])
    counts = [held, schedule(churned(chains, random.Random(seed)))[0],
              schedule([put(chain) for chain in sorted(chains, key=period_us)])[0],
              schedule([put(chain) for chain in chains], "--together")[0],
              schedule([put(chain | {"priority": 5}) for chain in chains], "--together")[0]]
    impossible = {refusal["id"] for refusal in refusals if refusal["reason"] == "impossible"}
    bound = upper_bound(json.loads(plant.read_text(encoding="utf-8")),
                        [chain for chain in chains if chain["id"] not in impossible])
    cells = [f"{family} {seed}", *(f"{count:,}" for count in (len(chains), *counts, bound)),
             *(f"{part / whole:.1%}" for part, whole in ((held, max(counts)), (counts[1], max(counts)), (held, bound),
                                                         (max(counts), bound)))]
    return f"| {' | '.join(cells)} |"


def main() -> None:
    families = [*plants.FAMILIES, "generated"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--families", nargs="+", choices=families, default=families)
    parser.add_argument("--load", type=float, default=1, help="1.5 offers half as much again as the plant is built for")
    parser.add_argument("--passive", action="store_true", help="make all switches passive, as passive_switches.py does")
    parser.add_argument("--checker", type=Path, help="another program that gets each plant and ledger, and must exit 0")
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    print("| Plant | Offered | Random order | After changes | Sorted | Together | Together, one priority | Bound "
          "| Random, of the best | After changes | Random, of the bound | The best, of the bound |")
    print("|---" * 12 + "|")
    with ProcessPoolExecutor(args.jobs) as pool:
        for row in [pool.submit(measure, args, family, seed) for family in args.families for seed in args.seeds]:
            print(row.result(), flush=True)


if __name__ == "__main__":
    main()
