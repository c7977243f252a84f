#!/usr/bin/env python3
"""How many triggered cameras could one lane hold, if they shared its seats? journal/pools.md has the design.

usage: pools.py model
       pools.py live [--cameras N] [--seconds S] [--together N] [--seed N]

Each camera fires once a second, and wants its result within 50 ms. `model` compares ways to share the seats, by a bound
and by simulation. `live` builds a pool from today's parts: a triggered chain for each seat, and one source that deals
the frames of all cameras out to those in turn. So no camera's cable is booked. The model is a sleep.
"""
from __future__ import annotations

import argparse
import bisect
import contextlib
import json
import math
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

GAP_US, DEADLINE_US, MAX_MISS, BYTES = 1_000_000, 50_000, 1e-4, 16_384
BATCH_US = [1400 + 435 * more for more in range(16)]  # for 1, 2, ... frames
SEATS, PERIOD_US = len(BATCH_US), 8000
AWAY_US = 5000  # the part of the deadline that links and jitter take
CHANCES = (DEADLINE_US - AWAY_US - PERIOD_US) // PERIOD_US  # instances for which a frame can wait


def binomial_tail(count: int, chance: float, least: int) -> float:
    """An upper bound on the chance of `least` successes or more."""
    if least > count:
        return 0
    if chance >= 1 or least <= count * chance:
        return 1
    term = math.exp(math.lgamma(count + 1) - math.lgamma(least + 1) - math.lgamma(count - least + 1) +
                    least * math.log(chance) + (count - least) * math.log1p(-chance))
    return term / (1 - (count - least) / (least + 1) * chance / (1 - chance))  # the terms fall faster than this


def miss_bound(cameras: int, seats: int) -> float:
    """A frame misses only if, for some j, the others' frames of the last j periods fill all its chances. Whatever an
    independent camera does within its least gap, it fires in a given j periods with a chance of j * period / gap."""
    periods = GAP_US // PERIOD_US
    if cameras > seats * periods:
        return 1
    return sum(binomial_tail(cameras - 1, j / periods, seats * (j - 1 + CHANCES)) for j in range(1, periods + 1))


def most_cameras(seats: int) -> int:
    counts = range(1, seats * GAP_US // PERIOD_US + 1)
    return bisect.bisect(counts, False, key=lambda count: miss_bound(count, seats) > MAX_MISS)


def triggers_of(draw: random.Random, cameras: int, rounds: int, together: int = 1) -> list[int]:
    """So many cameras at a time share a photo-eye."""
    eyes = [draw.randrange(GAP_US) for _ in range(cameras)]
    phases = sorted(eyes[camera // together] for camera in range(cameras))
    return [phase + number * GAP_US for number in range(rounds) for phase in phases]


def simulated_misses(cameras: int, seats: int, together: int, frames: int = 2_000_000) -> float:
    """The first of two rounds only fills the queue. A frame that can have none of its chances is dropped."""
    draw, missed = random.Random(cameras), 0
    for _ in range(frames // cameras):
        instance = taken = 0
        for number, at_us in enumerate(triggers_of(draw, cameras, 2, together)):
            first = -(-at_us // PERIOD_US)
            if first > instance or taken == seats:
                instance, taken = max(first, instance + 1), 0
            if instance < first + CHANCES:
                taken += 1
            elif number >= cameras:
                missed += 1
    return missed / (frames // cameras * cameras)


def model() -> None:
    for seats in 1, 2, 4, 8, 16:
        cameras = most_cameras(seats)
        print(f"{SEATS // seats:2} pools of {seats:2} seats hold {SEATS // seats * cameras:4} cameras; "
              f"bound {miss_bound(cameras, seats):.1e}, simulated {simulated_misses(cameras, seats, 1):.1e}")
    for together in 2, 4, 16:
        print(f"The last with {together:2} cameras on each photo-eye misses "
              f"{simulated_misses(most_cameras(SEATS), SEATS, together):.1e}")


def deal(chains: list[str], triggers: list[int]) -> None:
    sources, frame = [hollowmere.source("cameras", chain) for chain in chains], bytes(BYTES)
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
    plant: dict[str, Any] = {
        "cycle_us": PERIOD_US, "slot_us": 50, "jitter": {"host": {"table": [[2000, 0]]}},
        "nodes": [{"id": "sw", "kind": "switch", "passive": True, "buffer_bytes": 4_000_000},
                  {"id": "gpu", "kind": "edge", "lanes": 1, "jitter": "host"},
                  {"id": "cameras", "kind": "device", "host": ["gpu"], "jitter": "host"},
                  {"id": "plc", "kind": "device", "host": ["gpu"]}],
        "links": [{"id": f"to-{name}", "a": "sw", "b": name, "mbps": 25_000} for name in ("gpu", "cameras", "plc")]}
    chains = [f"seat-{number}" for number in range(SEATS)]
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
        cluster = cleanup.enter_context(harness.Cluster(Path(folder), plant, controllers=1))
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
        cluster.cli("apply", "-f", "-", stdin=json.dumps([
            {"id": chain, "attached": True, "source": "cameras", "sink": "plc", "bytes": BYTES, "period_us": PERIOD_US,
             "deadline_us": DEADLINE_US, "trigger": {"min_gap_us": PERIOD_US, "burst": CHANCES},
             "stages": [{"program": "m", "wcet_us": BATCH_US, "out_bytes": 16}]} for chain in chains]))
        time.sleep((triggers[-1] - hollowmere.now_us()) / 1e6 + 6)
        words = [json.loads(line) for line in log.read_text().splitlines()]
        named = sum(problem["kind"] == "beyond_rate" for chain in chains
                    for problem in cluster.get(f"/v1/chains/{chain}/explain")["problems"])
    ages = sorted(age / 1000 for cause, age in words if not cause)
    print(f"{cameras} cameras, {len(triggers)} parts: {dict(Counter(cause or 'in time' for cause, _ in words))}; "
          f"{ages[len(ages) // 2]:.0f} ms at the median and {ages[-1]:.0f} at most; {named} seats are beyond_rate")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("job", choices=["model", "live"])
    parser.add_argument("--cameras", type=int, default=most_cameras(SEATS))
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--together", type=int, default=1, help="the cameras on each photo-eye")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    model() if options.job == "model" else live(options.cameras, options.seconds, options.together, options.seed)


if __name__ == "__main__":
    main()
