#!/usr/bin/env python3
"""How often the first stalls of calm hosts look just like deaths, to any judge that acts on a silence of 44 ms.

Forty hosts begin to lose a tenth of their time, in stalls of 20 to 80 ms. No product code runs.
"""
import random

HOSTS, SEEDS = 40, 10_000
TICK_MS, PATIENCE_MS = 10, 44
SHORTEST_MS, LONGEST_MS, MEAN_GAP_MS = 20, 80, 450
LEAST_SURPRISE_MS = 15
NOTICED_AFTER_MS = 25  # if witnesses also told of shorter silences


def first_stall(dice: random.Random) -> tuple[float, float]:
    """The host's last keep-alive before it, and its end."""
    start = dice.expovariate(1 / MEAN_GAP_MS)
    return start - dice.uniform(0, TICK_MS), start + dice.uniform(SHORTEST_MS, LONGEST_MS)


def trial(seed: int) -> tuple[bool, bool, bool]:
    dice = random.Random(seed)
    stalls = [first_stall(dice) for _ in range(HOSTS)]
    verdict = min(last + PATIENCE_MS for last, end in stalls if last + PATIENCE_MS < end)
    if any(end < verdict and end - last - TICK_MS >= LEAST_SURPRISE_MS for last, end in stalls):
        return False, False, False
    silent = [last for last, end in stalls if last + NOTICED_AFTER_MS < min(verdict, end)]
    return True, max(silent) - min(silent) <= TICK_MS, len(silent) == 1


def main() -> None:
    names = ("no stall has ended at the first verdict", "and all silences began within a tick", "and there is only one")
    for name, column in zip(names, zip(*map(trial, range(SEEDS)))):
        print(f"{sum(column) / SEEDS:4.0%}  {name}")


if __name__ == "__main__":
    main()
