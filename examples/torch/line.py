#!/usr/bin/python3
"""Four cameras that draw a pit, and a PLC that checks 100 results of each. Exits 1 if one is wrong, or after 60 s."""
from __future__ import annotations

import random
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import hollowmere

SIDE, PIT, RESULTS = 128, 4, 100
CAMERAS = ["cam-1", "cam-2", "cam-3", "cam-4"]


def pit_of(chain: str, instance: int) -> list[int]:
    return random.Random(f"{chain} {instance}").choices(range(SIDE - PIT + 1), k=2)


def film(camera: str) -> None:
    steel = bytes(random.choices(range(100, 200), k=SIDE * SIDE))
    for turn in hollowmere.source(camera, camera):
        picture, (top, left) = bytearray(steel), pit_of(turn.chain, turn.instance)
        for start in range(top * SIDE + left, (top + PIT) * SIDE, SIDE):
            picture[start:start + PIT] = bytes(PIT)
        turn.send(picture)


def check(camera: str) -> Counter[str]:
    fates: Counter[str] = Counter()
    plc, end = hollowmere.sink("plc", camera), time.monotonic() + 60
    while fates["right"] + fates["WRONG"] < RESULTS and time.monotonic() < end:
        if result := plc.next(0.1):
            is_right = list(result.payload) == pit_of(result.chain, result.instance)
            fates[result.cause or ("right" if is_right else "WRONG")] += 1
    return fates


if __name__ == "__main__":
    for name in CAMERAS:
        threading.Thread(target=film, args=(name,), daemon=True).start()
    with ThreadPoolExecutor(len(CAMERAS)) as plcs:
        total: Counter[str] = sum(plcs.map(check, CAMERAS), Counter())
    print(", ".join(f"{count} {fate}" for fate, count in total.most_common()) or "Nothing came.")
    sys.exit(total["right"] != RESULTS * len(CAMERAS))
