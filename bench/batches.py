"""Counts the chains that fit with batches, beside the same chains without them, a simple packer and a fluid limit.

usage: batches.py HOLLOWMERE FOLDER [--seeds 1 2 3] [--cases NAME...] [--jobs 4] [--quick]

Each case offers more chains than fit, and counts those that are admitted before the 30th refusal. A case with changes
is filled to 90% of its limit, and counts the puts that are refused in 100,000 changes. Every ledger is verified.

The limit takes the edge nodes for a fluid in which all of a program's frames share as few batches as can be. The packer
batches compute alone: it ignores links, deadlines and phases, and opens a full batch on the first node with room.
"""
from __future__ import annotations

import argparse
import json
import math
import random
import subprocess
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]
REFUSALS = 30
CHANGES = 100_000
NEW_GPU_SPEED = 2.5


def line(fixed_share: float, frames: int) -> list[float]:
    return [fixed_share + (1 - fixed_share) * count for count in range(1, frames + 1)]


def small_models(rng: random.Random) -> list[float]:
    """Mostly classifiers, whose batch of eight gains two to three times, and a few detectors."""
    return line(rng.uniform(0.6, 0.78) if rng.random() < 0.85 else rng.uniform(0.2, 0.4), 8)


def detectors(rng: random.Random) -> list[float]:
    """A batch of eight gains 1.1 to 1.5 times."""
    return line(rng.uniform(0.1, 0.38), 8)


def uneven(rng: random.Random) -> list[float]:
    """Lists of 4 to 16 that bend either way, or that rise in steps because batches are padded."""
    frames, share = rng.choice([4, 6, 12, 16]), rng.uniform(0.6, 0.9)
    bend, pad = rng.uniform(0.8, 1.15), rng.choice([1, 1, 2])
    return [share + (1 - share) * (pad * math.ceil(count / pad)) ** bend for count in range(1, frames + 1)]


@dataclass(frozen=True)
class Case:
    topology: str = "tree"
    curve: Callable[[random.Random], list[float]] = small_models
    programs: int = 12
    skew: float = 0  # of the programs' popularity, as in Zipf's law
    fleet: bool = False  # a quarter of the nodes have a quicker GPU, and programs need memory
    periods: tuple[int, ...] = (10_000,)
    protection: str = "none"
    changes: bool = False
    link_share: float | None = None  # links keep this share of their usual speed, so they are the limit


CASES = {
    "steelworks": Case(),
    "protected": Case(protection="edge"),
    "detectors": Case(curve=detectors),
    "uneven": Case(curve=uneven, programs=20),
    "rare": Case(programs=400, skew=1),
    "ring": Case("ring", uneven, 40, 1),
    "line": Case("line", programs=100, skew=1),
    "fleet": Case(programs=60, skew=1, fleet=True),
    "periods": Case(periods=(10_000, 10_000, 20_000, 40_000)),
    "usual-links": Case(link_share=1),
    "narrow-links": Case(link_share=0.3),
    "narrow-ring": Case("ring", link_share=0.2),
    "changes": Case(changes=True),
    "rare-changes": Case("ring", programs=100, skew=1, changes=True),
}


def adapt_plant(plant: Json, case: Case) -> None:
    """Twice the chains need wider links, or those would be the limit."""
    kinds = {node["id"]: node["kind"] for node in plant["nodes"]}
    for link in plant["links"]:
        wide = 100_000 if kinds[link["a"]] == kinds[link["b"]] else 10_000
        link["mbps"] = link["mbps"] * case.link_share if case.link_share else wide
    plant["hyperperiod_us"] = math.lcm(*case.periods)
    for index, node in enumerate(node for node in plant["nodes"] if node["kind"] == "edge" and case.fleet):
        node |= {"labels": ["gpu", "new"], "memory_mb": 24_000} if index % 4 == 0 else {"memory_mb": 12_000}


def draw_program(index: int, case: Case, rng: random.Random) -> Json:
    one_us = rng.randrange(1_500, 6_000, 10)
    times = [round(one_us * share) for share in case.curve(rng)]
    stage = {"program": f"model-{index}", "wcet_us": times, "out_bytes": 128, "needs": ["gpu"]}
    if case.fleet:
        stage |= {"wcet_us_on": {"new": [round(us / NEW_GPU_SPEED) for us in times]},
                  "memory_mb": rng.randrange(1_000, 3_001, 500)}
    return stage


def with_lists(chains: list[Json], case: Case, rng: random.Random) -> list[Json]:
    """The network keeps as much time beside a full batch as it had beside its job. One phase in five is fixed."""
    programs = [draw_program(index, case, rng) for index in range(case.programs)]
    weights = [1 / (rank + 1) ** case.skew for rank in range(case.programs)]
    for chain, stage in zip(chains, rng.choices(programs, weights, k=len(chains))):
        chain |= {"deadline_us": chain["deadline_us"] + stage["wcet_us"][-1] - chain["stages"][0]["wcet_us"],
                  "stages": [stage], "period_us": rng.choice(case.periods), "protection": case.protection}
        if rng.randrange(5) == 0:
            chain["release_us"] = rng.randrange(0, 10_000, 1_250)
    return chains


def speeds_of(plant: Json) -> list[tuple[int, float]]:
    return [(node["lanes"], NEW_GPU_SPEED if "new" in node["labels"] else 1)
            for node in plant["nodes"] if node["kind"] == "edge"]


def best_size(times: list[int]) -> int:
    return min(range(1, len(times) + 1), key=lambda frames: times[frames - 1] / frames)


def admitted(chains: list[Json], fits: Callable[[Json], bool]) -> int:
    count = 0
    for offered, chain in enumerate(chains, 1):
        count += fits(chain)
        if offered - count == REFUSALS:
            break
    return count


def fluid_limit(plant: Json, chains: list[Json]) -> int:
    free = sum(lanes * speed for lanes, speed in speeds_of(plant))
    frames: Counter[str] = Counter()

    def fits(chain: Json) -> bool:
        nonlocal free
        stage = chain["stages"][0]
        times = [0, *stage["wcet_us"]]
        seated = frames[stage["program"]] % best_size(stage["wcet_us"])
        lanes = (times[seated + 1] - times[seated]) / chain["period_us"]
        if lanes > free:
            return False
        free -= lanes
        frames[stage["program"]] += 1
        return True

    return admitted(chains, fits)


def packed(plant: Json, chains: list[Json]) -> int:
    speeds = [speed for _, speed in speeds_of(plant)]
    free = [lanes * speed for lanes, speed in speeds_of(plant)]
    seats: Counter[tuple[str, int]] = Counter()

    def fits(chain: Json) -> bool:
        stage = chain["stages"][0]
        kind, times = (stage["program"], chain["period_us"]), stage["wcet_us"]
        for frames in range(best_size(times), 0, -1) if seats[kind] == 0 else ():
            slots = [math.ceil(times[frames - 1] / speed / plant["slot_us"]) * speed for speed in speeds]
            lanes = [count * plant["slot_us"] / chain["period_us"] for count in slots]
            if (node := next((node for node, room in enumerate(free) if room >= lanes[node]), None)) is not None:
                free[node] -= lanes[node]
                seats[kind] = frames
                break
        if seats[kind] == 0:
            return False
        seats[kind] -= 1
        return True

    return admitted(chains, fits)


def alone(chain: Json) -> Json:
    stage = chain["stages"][0]
    times = {"wcet_us": stage["wcet_us"][0],
             "wcet_us_on": {label: us[0] for label, us in stage.get("wcet_us_on", {}).items()}}
    return {**chain, "stages": [stage | times]}


def put(chain: Json) -> Json:
    return {"at_ms": 0, "op": "put", "chain": chain}


def changed(chains: list[Json], held: int, rng: random.Random) -> list[Json]:
    """Each round retires one chain, adds one, and gives one another spec."""
    events, live = [put(chain) for chain in chains[:held]], [chain["id"] for chain in chains[:held]]
    for serial in range(CHANGES // 3):
        gone = rng.randrange(held)
        events.append({"at_ms": 0, "op": "retire", "id": live[gone]})
        live[gone] = f"added-{serial}"
        events += [put(rng.choice(chains) | {"id": name}) for name in (live[gone], rng.choice(live))]
    return events


def run(program: Path, *arguments: object) -> Json:
    command = [str(part) for part in (program, *arguments, "-o", "json")]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if done.returncode != 0 and arguments[0] != "schedule" or not done.stdout:
        raise RuntimeError(done.stdout + done.stderr)
    report: Json = json.loads(done.stdout)
    return report


def schedule(program: Path, folder: Path, name: str, events: list[Json]) -> Json:
    (folder / name).write_text("".join(json.dumps(event) + "\n" for event in events), encoding="utf-8")
    report = run(program, "schedule", folder / "plant.json", folder / name, "--ledger", folder / "ledger.json")
    run(program, "verify", folder / "plant.json", folder / "ledger.json")
    return report


def measure(program: Path, folder: Path, name: str, seed: int, quick: bool) -> str:
    case, rng = CASES[name], random.Random(seed)
    run(program, "generate", folder, "--topology", case.topology, "--chains", 24_000, "--seconds", 0, "--seed", seed)
    plant = json.loads((folder / "plant.json").read_text(encoding="utf-8"))
    adapt_plant(plant, case)
    (folder / "plant.json").write_text(json.dumps(plant), encoding="utf-8")
    lines = (folder / "scenario.jsonl").read_text(encoding="utf-8").splitlines()
    chains = with_lists([json.loads(text)["chain"] for text in lines], case, rng)
    limit = fluid_limit(plant, chains)
    if case.changes:
        report = schedule(program, folder, "scenario.jsonl", changed(chains, limit * 9 // 10, rng))
        return (f"{name} {seed}: limit {limit}, refused {report['refused']} of {report['puts']} "
                f"({report['refused'] / report['puts']:.2%}), {report['planning_us']['mean']:.0f} us a put")
    chains = chains[:limit + REFUSALS]
    counts = {} if quick else {"packer": packed(plant, chains), "alone": schedule(
        program, folder, "alone.jsonl", [put(alone(chain)) for chain in chains])["admitted_before_30th_refusal"]}
    report = schedule(program, folder, "scenario.jsonl", [put(chain) for chain in chains])
    counts["batches"] = report["admitted_before_30th_refusal"]
    shares = ", ".join(f"{key} {count} ({count / limit:.1%})" for key, count in counts.items())
    return f"{name} {seed}: limit {limit}, {shares}, {report['planning_us']['mean']:.0f} us a put"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--quick", action="store_true", help="leave out the packer and the run without batches")
    args = parser.parse_args()
    with ProcessPoolExecutor(args.jobs) as pool:
        runs = [pool.submit(measure, args.program.resolve(), args.folder / f"{name}-{seed}", name, seed,
                            args.quick)
                for name in args.cases for seed in args.seeds]
        for one in runs:
            print(one.result(), flush=True)


if __name__ == "__main__":
    main()
