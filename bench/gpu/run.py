#!/usr/bin/python3
"""A stage that sleeps in place of a GPU, under Hollowmere and under a plain batcher. Prints JSON for each trial.

It needs NumPy, a C compiler, `hollowmere` on PATH and sdk/ on PYTHONPATH. Run it as root, for real-time priority.
"""
from __future__ import annotations

import argparse
import json
import tempfile
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable

from engines import Engine, Sleeper, summary, time_calls
from plants import CASES, MEDIUM, MOST_FRAMES, UPLINK_MBPS, Plan, fullest
from trials import Outcome, Rig

SIZES = range(1, MOST_FRAMES + 1)
# A margin in percent, and the most seats. Fewer seats leave the hops more of the deadline.
CAUTION = ((5, 16), (20, 16), (20, 8), (45, 8), (45, 4), (80, 4), (150, 4), (150, 2))
LOADS = (1.0, 0.95, 0.9, 0.85, 0.8, 0.72, 0.64, 0.55, 0.45, 0.3)  # of what full batches or the uplink could take
SCREEN_S = 2


def show(**row: Any) -> None:
    print(json.dumps(row), flush=True)


def worst_share(outcomes: dict[str, Outcome], **label: Any) -> float:
    show(**label, **{name: outcome._asdict() for name, outcome in outcomes.items()})
    return max(outcome.missed / outcome.due for outcome in outcomes.values())


def holds(trial: Callable[[int], dict[str, Outcome]], seconds: int, **label: Any) -> bool:
    """Whether 99.9% of each model's frames are on time. A short trial comes first, to pass over hopeless loads."""
    return all(worst_share(trial(span), **label, seconds=span) <= limit
               for span, limit in ((SCREEN_S, 0.01), (seconds, 0.001)))


def rising_medians(runner: Engine) -> list[int]:
    with ThreadPoolExecutor(1) as thread:  # so that this one keeps its priority
        medians_us = [summary(thread.submit(time_calls, runner, size, 0.1).result())["p50"] for size in SIZES]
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


def slow_calls(folder: str, seconds: int) -> None:
    """Four cameras on a lane that is 70% idle."""
    case = CASES["medium"]
    for slow_us in 0, 6000:
        sleepy = Rig(folder, {MEDIUM: Sleeper(MEDIUM, slow_us)})
        for node_us in 2000, 18_000:
            plan = Plan(case, 4, {MEDIUM: [1800]}, {"wire": 2000, "uplink": 2000, "node": node_us})
            worst_share(sleepy.hollowmere(plan, seconds), system="hollowmere", slow_us=slow_us, node_us=node_us)
        worst_share(sleepy.batcher(case, 4, seconds, 0, most=1), system="batcher", slow_us=slow_us)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("questions", nargs="+", choices=["slow-calls", *CASES])
    parser.add_argument("--seconds", type=int, default=20, choices=range(1, 121), metavar="1..120", help="of a trial")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="hollowmere-gpu-") as folder:
        for question in options.questions:
            if question in CASES:
                cameras(Rig(folder, {model: Sleeper(model) for model in CASES[question]}), question, options.seconds)
            else:
                slow_calls(folder, options.seconds)


if __name__ == "__main__":
    main()
