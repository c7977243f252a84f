#!/usr/bin/env python3
"""How many triggered cameras does one lane hold, if they share its seats as in examples/pool?

usage: pools.py model
       pools.py live [--cameras N] [--seconds S] [--together N] [--seed N]

Each camera fires once a second, and wants its result within 50 ms. `model` compares ways to share the seats, by what
`schedule` admits and by simulation. `live` has real processes: the cameras are a list of times, and the model a sleep.
"""
from __future__ import annotations

import argparse
import bisect
import contextlib
import json
import multiprocessing
import os
import random
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any, Callable

ROOT = Path(__file__).parents[1]
sys.path[:0] = [str(ROOT / "tests/e2e"), str(ROOT / "sdk")]
import harness  # noqa: E402
import hollowmere  # noqa: E402

PLANT_FILE = ROOT / "examples/pool/plant.json"
SPEC, PLANT = (json.loads(path.read_text()) for path in (PLANT_FILE.with_name("chains.json"), PLANT_FILE))
BATCH_US, SEATS, GAP_US = SPEC["stages"][0]["wcet_us"], SPEC["pool"]["seats"], SPEC["pool"]["min_gap_us"]


def pool_of(cameras: int, seats: int = SEATS) -> dict[str, Any]:
    return {**SPEC, "pool": {**SPEC["pool"], "cameras": cameras, "seats": seats}}


def trigger_on_one_lane(cameras: int, seats: int) -> dict[str, int] | None:
    """Of each seat, if the lane holds as many such pools as fill its batch."""
    with tempfile.TemporaryDirectory() as folder:
        chains, ledger = Path(folder) / "chains.json", Path(folder) / "ledger.json"
        chains.write_text(json.dumps([{**pool_of(cameras, seats), "id": f"p{one}"} for one in range(SEATS // seats)]))
        harness.run("schedule", PLANT_FILE, chains, "--ledger", ledger, expect=None)
        held = json.loads(ledger.read_text())["chains"] if ledger.exists() else []
    return held[0]["spec"]["trigger"] if len(held) == SEATS else None


def most_cameras(seats: int) -> int:
    return bisect.bisect(range(1, 200 * seats), False, key=lambda count: not trigger_on_one_lane(count, seats))


def triggers_of(draw: random.Random, cameras: int, rounds: int, together: int = 1) -> list[int]:
    """So many cameras at a time share a photo-eye."""
    eyes = [draw.randrange(GAP_US) for _ in range(cameras)]
    phases = sorted(eyes[camera // together] for camera in range(cameras))
    return [phase + number * GAP_US for number in range(rounds) for phase in phases]


def simulated_misses(cameras: int, seats: int, together: int, frames: int = 2_000_000) -> float:
    """Polices each seat's rate as an agent does, but with no tolerance. The first of two rounds only fills them."""
    draw, missed, trigger = random.Random(cameras), 0, trigger_on_one_lane(cameras, seats)
    assert trigger
    gap_us, burst = trigger["min_gap_us"], trigger["burst"]
    for _ in range(frames // cameras):
        paid_until_us = [0] * seats
        for number, at_us in enumerate(triggers_of(draw, cameras, 2, together)):
            if at_us >= paid_until_us[number % seats] - (burst - 1) * gap_us:
                paid_until_us[number % seats] = max(paid_until_us[number % seats], at_us) + gap_us
            elif number >= cameras:
                missed += 1
    return missed / (frames // cameras * cameras)


def model() -> None:
    for seats in 1, 2, 4, 8, 16:
        cameras = most_cameras(seats)
        print(f"{SEATS // seats:2} pools of {seats:2} seats hold {SEATS // seats * cameras:4} cameras; "
              f"simulated beyond the rate: {simulated_misses(cameras, seats, 1):.1e}")
    for together in 2, 4, 16:
        print(f"The last with {together:2} cameras on each photo-eye misses "
              f"{simulated_misses(most_cameras(SEATS), SEATS, together):.1e}")


def deal(chains: list[str], triggers: list[int]) -> None:
    sources, frame = [hollowmere.source("cameras", chain) for chain in chains], bytes(SPEC["bytes"])
    while not all([source.wait(0.01) for source in sources]):
        continue
    for number, at_us in enumerate(triggers):
        if (wait_us := at_us - hollowmere.now_us()) > 0:
            time.sleep(wait_us / 1e6)
        sources[number % len(sources)].push(frame, at_us, b"%d" % number)
    time.sleep(60)


def infer() -> None:
    for batch in hollowmere.stage("gpu", "m").batches():
        time.sleep(0.8 * BATCH_US[len(batch) - 1] / 1e6)
        for turn in batch:
            turn.send(turn.tag)


def gate(chains: list[str], path: Path) -> None:
    with open(path, "a", buffering=1) as log:
        for _, word in hollowmere.Group(hollowmere.sink("plc", chain) for chain in chains):
            cause = word.cause or (None if word.payload == word.tag else "wrong")
            print(json.dumps([cause, hollowmere.now_us() - word.taken_us]), file=log)


def live(cameras: int, seconds: int, together: int, seed: int) -> None:
    chains = [f"{SPEC['id']}-{number + 1}" for number in range(SEATS)]
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
        cluster = cleanup.enter_context(harness.Cluster(Path(folder), PLANT, controllers=1))
        os.environ["HOLLOWMERE_DIR"] = str(cluster.dir)

        def start(program: Callable[..., None], *arguments: Any) -> None:
            child = multiprocessing.get_context("fork").Process(target=program, args=arguments, daemon=True)
            child.start()
            cleanup.callback(child.kill)

        from_us, log = hollowmere.now_us() + 7_000_000, Path(folder) / "gate"
        triggers = [from_us + at_us for at_us in triggers_of(random.Random(seed), cameras, seconds, together)]
        start(infer)
        start(gate, chains, log)
        start(deal, chains, triggers)
        time.sleep(2)
        cluster.cli("apply", "-f", "-", stdin=json.dumps(pool_of(cameras)))
        time.sleep((triggers[-1] - hollowmere.now_us()) / 1e6 + 6)
        words = [json.loads(line) for line in log.read_text().splitlines()]
        named = sum(problem["kind"] == "beyond_pool" for chain in chains
                    for problem in cluster.get(f"/v1/chains/{chain}/explain")["problems"])
    ages = sorted(age / 1000 for cause, age in words if not cause)
    print(f"{cameras} cameras, {len(triggers)} parts: {dict(Counter(cause or 'in time' for cause, _ in words))}; "
          f"{ages[len(ages) // 2]:.0f} ms at the median and {ages[-1]:.0f} at most; {named} seats are beyond_pool")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("job", choices=["model", "live"])
    parser.add_argument("--cameras", type=int, help="by default the most that the lane holds")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--together", type=int, default=1, help="the cameras on each photo-eye")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if options.job == "model":
        return model()
    live(options.cameras or most_cameras(SEATS), options.seconds, options.together, options.seed)


if __name__ == "__main__":
    main()
