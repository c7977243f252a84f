#!/usr/bin/env python3
"""Triggered cameras on two servers behind ordinary switches, with real frames: how long from each trigger to the gate?

usage: triggers.py photo-eye|body-shop [--cameras N] [--seconds S] [--together] [--seed N]

A camera is a stand-in that needs as long for each picture as its booked pace does, and a model is a sleep.
"""
from __future__ import annotations

import argparse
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

SERVERS = ["gpu-1", "gpu-2"]
JOBS: dict[str, dict[str, Any]] = {
    "photo-eye": {"cameras": 12, "cycle_us": 300_000, "bytes": 1280 * 1024, "deadline_us": 150_000, "wcet_us": 15_000,
                  "trigger": {"min_gap_us": 300_000, "burst": 1}},
    "body-shop": {"cameras": 4, "cycle_us": 200_000, "bytes": 5_000_000, "deadline_us": 10_000_000, "wcet_us": 100_000,
                  "trigger": {"min_gap_us": 1_425_000, "burst": 40}}}
ON_THE_WIRE = 1.028


def plant(cameras: list[str], cycle_us: int) -> dict[str, Any]:
    nodes: list[dict[str, Any]] = [{"id": f"sw-{number}", "kind": "switch", "passive": True, "buffer_bytes": 1_000_000}
                                   for number in (0, 1)]
    nodes += [{"id": name, "kind": "edge", "lanes": 1, "jitter": "host"} for name in SERVERS]
    nodes += [{"id": name, "kind": "device", "host": SERVERS, "jitter": "host"} for name in cameras]
    nodes += [{"id": "plc", "kind": "device", "host": SERVERS}]
    links = [{"id": "trunk", "a": "sw-0", "b": "sw-1", "mbps": 10_000},
             {"id": "to-plc", "a": "sw-0", "b": "plc", "mbps": 100}]
    for names, more in (SERVERS, {"mbps": 10_000, "other_bytes": 250_000}), (cameras, {"mbps": 1000}):
        links += [{"id": f"to-{name}", "a": f"sw-{number % 2}", "b": name, **more} for number, name in enumerate(names)]
    return {"cycle_us": cycle_us, "slot_us": 125, "clock_error_us": 500, "jitter": {"host": {"table": [[5000, 0]]}},
            "nodes": nodes, "links": links}


def camera(name: str, size: int, triggers: list[int]) -> None:
    source, picture, cable_free_us = hollowmere.source(name, name), bytes(size), 0
    source.wait()
    for number, trigger_us in enumerate(triggers):
        cable_free_us = max(trigger_us, cable_free_us) + int(size * ON_THE_WIRE * 8000 / source.pace_kbps)
        time.sleep(max(0, cable_free_us - hollowmere.now_us()) / 1e6)
        source.push(picture, trigger_us, b"%d" % number)
    time.sleep(60)


def model(server: str, wcet_us: int) -> None:
    for turn in hollowmere.stage(server, "m"):
        time.sleep(0.9 * wcet_us / 1e6)
        turn.send(turn.tag)


def gate(chains: list[str], path: Path) -> None:
    with open(path, "a", buffering=1) as log:
        for _, word in hollowmere.Group(hollowmere.sink("plc", chain) for chain in chains):
            cause = word.cause or (None if word.payload == word.tag else "wrong")
            print(json.dumps([word.chain, int(word.tag), cause, hollowmere.now_us() - word.taken_us]), file=log)


def triggers_of(draw: random.Random, trigger: dict[str, int], from_us: int, seconds: float) -> list[int]:
    times, at_us = [], from_us + draw.randrange(300_000)
    while at_us < from_us + seconds * 1e6:
        times += [at_us] * trigger["burst"]
        at_us += trigger["burst"] * trigger["min_gap_us"] + int(draw.expovariate(1 / 100_000))
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", choices=JOBS)
    parser.add_argument("--cameras", type=int)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--together", action="store_true", help="one photo-eye fires all cameras")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    job = JOBS[options.job]
    cameras = [f"cam-{number}" for number in range(options.cameras or job["cameras"])]
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
        cluster = cleanup.enter_context(harness.Cluster(Path(folder), plant(cameras, job["cycle_us"]), controllers=1))

        def start(server: str, program: Callable[..., None], *arguments: Any) -> None:
            os.environ["HOLLOWMERE_SOCKET"] = str(cluster.dir / f"programs/{server}.sock")
            child = multiprocessing.get_context("fork").Process(target=program, args=arguments, daemon=True)
            child.start()
            cleanup.callback(child.kill)

        from_us, log = hollowmere.now_us() + 8_000_000, Path(folder) / "gate"
        triggers = {name: triggers_of(random.Random(f"{options.seed} {'' if options.together else name}"),
                                      job["trigger"], from_us, options.seconds) for name in cameras}
        for server in SERVERS:
            start(server, model, server, job["wcet_us"])
            start(server, gate, cameras, log)
            for name in cameras:
                start(server, camera, name, job["bytes"], triggers[name])
        time.sleep(2)
        chains = [{"id": name, "attached": True, "source": name, "sink": "plc",
                   "stages": [{"program": "m", "wcet_us": job["wcet_us"], "out_bytes": 16}],
                   **{key: job[key] for key in ("bytes", "deadline_us", "trigger")}} for name in cameras]
        cluster.cli("apply", "-f", "-", stdin=json.dumps(chains))
        last_us = max(times[-1] for times in triggers.values())
        time.sleep((last_us + job["deadline_us"] - hollowmere.now_us()) / 1e6 + 1)
        words = [json.loads(line) for line in log.read_text().splitlines()]
    is_whole = all([number for chain, number, *_ in words if chain == name] == list(range(len(triggers[name])))
                   for name in cameras)
    ages = sorted(age / 1000 for *_, cause, age in words if not cause)
    print(f"{len(cameras)} cameras, {sum(map(len, triggers.values()))} parts; one word for each, in order: {is_whole}; "
          f"{dict(Counter(cause or 'in time' for _, _, cause, _ in words))}; from the trigger to the gate "
          f"{ages[0]:.0f} ms at least, {ages[len(ages) // 2]:.0f} at the median and {ages[-1]:.0f} at most")


if __name__ == "__main__":
    main()
