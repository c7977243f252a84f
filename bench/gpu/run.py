#!/usr/bin/python3
"""One GPU under Hollowmere and under a plain batcher. Prints a line of JSON for each trial.

It needs NumPy, a C compiler, `hollowmere` on PATH and sdk/ on PYTHONPATH. Run it as root, for real-time priority.
`--gpu` needs PyTorch and torchvision with CUDA, and 16 cores. Without it a stage sleeps for made-up times.
"""
from __future__ import annotations

import argparse
import contextlib
import functools
import gc
import itertools
import json
import multiprocessing
import os
import tempfile
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from typing import Any, Callable, ContextManager

from engines import POOL_FRAMES, Engine, Sleeper, pool, summary, time_calls
from plants import CASES, HEAVY, LIGHT, MEDIUM, MOST_FRAMES, UPLINK_MBPS, Model, Plan, fullest
from trials import Outcome, Rig

SIZES = range(1, MOST_FRAMES + 1)
# A margin in percent, and the most seats. Fewer seats leave the hops more of the deadline.
CAUTION = ((5, 16), (20, 16), (20, 8), (45, 8), (45, 4), (80, 4), (150, 4), (150, 2))
LOADS = (1.0, 0.95, 0.9, 0.85, 0.8, 0.72, 0.64, 0.55, 0.45, 0.3)  # of what full batches or the uplink could take
SCREEN_S = 2
STAGE_CORES = (14, 12, 15, 13)


@functools.cache
def engine(gpu: bool, model: Model, lane: int, sizes: range = SIZES) -> Engine:
    if not gpu:
        return Sleeper(model)
    from graphs import Graphs
    made = Graphs(model, sizes, STAGE_CORES[lane])
    gc.freeze()  # or a full collection would walk all of PyTorch within a turn
    return made


def pin(gpu: bool, address: int, size: int, read_only: bool) -> ContextManager[None]:
    if not gpu:
        return contextlib.nullcontext()
    from graphs import pinned
    return pinned(address, size, read_only)


def pin_pool(gpu: bool) -> ContextManager[None]:
    return pin(gpu, pool()[0], POOL_FRAMES * HEAVY.frame_bytes, False)


def show(**row: Any) -> None:
    print(json.dumps(row), flush=True)


def timed(runner: Engine, size: int, seconds: float, gap_s: float = 0) -> dict[str, int]:
    with ThreadPoolExecutor(1) as thread:
        return summary(thread.submit(time_calls, runner, size, seconds, gap_s).result())


def curves(gpu: bool, rig: Rig, seconds: float) -> None:
    for model, runner in rig.engines.items():
        for size in 1, 16:
            show(curve=model.name, frames=size, pinned=False, **timed(runner, size, seconds / 2))
        with pin_pool(gpu):
            for size in 1, 2, 4, 8, 16:
                show(curve=model.name, frames=size, pinned=True, **timed(runner, size, seconds))
            show(curve=model.name, frames=1, pinned=True, idle_ms=20, **timed(runner, 1, seconds / 2, 0.02))


def neighbour(gpu: bool, model: Model, lane: int, size: int, seconds: float) -> None:
    time_calls(engine(gpu, model, lane, range(size, size + 1)), size, seconds)


def lanes(gpu: bool, rig: Rig, seconds: float) -> None:
    """One medium frame at a time, beside neighbours that never rest."""
    kinds: dict[str, Callable[[], Executor]] = {
        "streams": lambda: ThreadPoolExecutor(1),
        "processes": lambda: ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))}
    for kind, make in kinds.items():
        with pin_pool(gpu), make() as first, make() as second, make() as third:
            for (model, size), number in itertools.product([(MEDIUM, 1), (HEAVY, 4)], [1, 3]):
                others = [functools.partial(other.submit, neighbour, gpu, model, lane, size)
                          for lane, other in enumerate([first, second, third][:number], 1)]
                for start in others:
                    start(0).result()
                busy = [start(seconds + 0.1) for start in others]
                show(lanes=kind, others=number, of=model.name, frames=size, **timed(rig.engines[MEDIUM], 1, seconds))
                for other in busy:
                    other.result()


def worst_share(outcomes: dict[str, Outcome], **label: Any) -> float:
    show(**label, **{name: outcome._asdict() for name, outcome in outcomes.items()})
    return max(outcome.missed / outcome.due for outcome in outcomes.values())


def holds(trial: Callable[[int], dict[str, Outcome]], seconds: int, **label: Any) -> bool:
    """Whether 99.9% of each model's frames are on time. A short trial comes first, to pass over hopeless loads."""
    return all(worst_share(trial(span), **label, seconds=span) <= limit
               for span, limit in ((SCREEN_S, 0.01), (seconds, 0.001)))


def rising_medians(runner: Engine) -> list[int]:
    medians_us = [timed(runner, size, 0.1)["p50"] for size in SIZES]
    return [max(medians_us[:size]) for size in SIZES]


def cameras(rig: Rig, name: str, seconds: int) -> None:
    """Each system steps down until it holds."""
    case = CASES[name]
    medians_us = {model: rising_medians(rig.engines[model]) for model in case}
    limit = 1 / max(sum(each * medians_us[model][-1] / MOST_FRAMES / model.period_us for model, each in case.items()),
                    sum(each * model.frame_bytes * 8.5 / UPLINK_MBPS / model.period_us for model, each in case.items()))
    held = {}
    for units in sorted({max(1, int(limit * load)) for load in LOADS}, reverse=True):
        delay_us = 3000 if len(case) > 1 else 500
        if holds(lambda span: rig.batcher(case, units, span, delay_us), seconds, system="batcher"):
            held["batcher"] = units * sum(case.values())
            break
    tried = []
    for margin, most in CAUTION:
        plans = [fullest(case, medians_us, margin, seats) for seats in (2, 4, 8, 12, 16) if seats <= most]
        plan = max(plans, key=lambda one: one.units)
        if not plan.units or plan in tried:
            continue
        tried.append(plan)
        if holds(lambda span: rig.hollowmere(plan, span), seconds, system="hollowmere", margin=margin,
                 seats=max(map(len, plan.wcet_us.values())), node_us=plan.jitter_us["node"]):
            held["hollowmere"] = plan.units * sum(case.values())
            break
    show(case=name, limit=int(limit) * sum(case.values()), held=held)


def slow_calls(rig: Rig, seconds: int) -> None:
    """Four cameras on a lane that is 70% idle, always with the sleeping stage."""
    case = CASES["medium"]
    for slow_us in 0, 6000:
        sleepy = Rig(rig.folder, {MEDIUM: Sleeper(MEDIUM, slow_us)}, rig.pin)
        for node_us in 2000, 18_000:
            plan = Plan(case, 4, {MEDIUM: [1800]}, {"wire": 2000, "uplink": 2000, "node": node_us})
            worst_share(sleepy.hollowmere(plan, seconds), system="hollowmere", slow_us=slow_us, node_us=node_us)
        worst_share(sleepy.batcher(case, 4, seconds, 0, most=1), system="batcher", slow_us=slow_us)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("questions", nargs="+", choices=["curves", "lanes", "slow-calls", *CASES])
    parser.add_argument("--gpu", action="store_true")
    parser.add_argument("--seconds", type=int, default=20, choices=range(1, 121), metavar="1..120", help="of a trial")
    options = parser.parse_args()
    engines = {model: engine(options.gpu, model, int(model == LIGHT)) for model in (LIGHT, MEDIUM, HEAVY)}
    if options.gpu:
        os.sched_setaffinity(0, os.sched_getaffinity(0) - set(STAGE_CORES))
    with tempfile.TemporaryDirectory(prefix="hollowmere-gpu-") as folder:
        rig = Rig(folder, engines, functools.partial(pin, options.gpu))
        for question in options.questions:
            if question in CASES:
                with pin_pool(options.gpu):
                    cameras(rig, question, options.seconds)
            elif question == "slow-calls":
                slow_calls(rig, options.seconds)
            else:
                {"curves": curves, "lanes": lanes}[question](options.gpu, rig, options.seconds / 5)


if __name__ == "__main__":
    main()
