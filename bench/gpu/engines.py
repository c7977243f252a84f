"""What runs a batch, and how to time it."""
from __future__ import annotations

import contextlib
import ctypes
import functools
import mmap
import os
import random
import threading
import time
from typing import Protocol, Sequence

from hollowmere import now_us
from plants import HEAVY, LIGHT, MEDIUM, RESULT_BYTES, Model

POOL_FRAMES = 400


class Engine(Protocol):
    def enter(self) -> None:
        """Once in each thread that will call run()."""

    def run(self, frames: Sequence[int]) -> bytes:
        """The results of the frames at these addresses, in a row. Each begins with its frame's first 8 bytes."""


class Sleeper:
    """Stands in for a GPU, with made-up times. One call in 50 takes `slow_us` longer."""
    TIMES_US = {LIGHT: (600, 45), MEDIUM: (1300, 420), HEAVY: (2200, 1000)}  # the first frame, and each further one
    device = threading.Lock()  # models take turns, or the batcher would have a GPU for each

    def __init__(self, model: Model, slow_us: int = 0):
        self.first_us, self.further_us = self.TIMES_US[model]
        self.slow_us, self.calls = slow_us, 0

    def enter(self) -> None:
        with contextlib.suppress(PermissionError):
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(10))

    def run(self, frames: Sequence[int]) -> bytes:
        self.calls += 1
        takes_us = self.first_us + self.further_us * (len(frames) - 1) + self.slow_us * (self.calls % 50 == 0)
        with self.device:
            time.sleep(takes_us / 1e6)
        return b"".join(ctypes.string_at(frame, RESULT_BYTES) for frame in frames)


@functools.cache
def pool_memory() -> ctypes.c_char:
    memory = mmap.mmap(-1, POOL_FRAMES * HEAVY.frame_bytes)
    memory[:] = random.randbytes(HEAVY.frame_bytes) * POOL_FRAMES
    return ctypes.c_char.from_buffer(memory)


def pool() -> list[int]:
    """The addresses of places that each hold a frame of any model."""
    return [ctypes.addressof(pool_memory()) + number * HEAVY.frame_bytes for number in range(POOL_FRAMES)]


def time_calls(engine: Engine, size: int, seconds: float) -> list[int]:
    engine.enter()
    times, places, end = [], pool(), time.monotonic() + seconds
    while time.monotonic() < end:
        frames, began_us = random.sample(places, size), now_us()
        engine.run(frames)
        times.append(now_us() - began_us)
    return times


def summary(times_us: list[int]) -> dict[str, int]:
    ordered, shares = sorted(times_us), {"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "max": 1}
    return {"n": len(ordered), **{name: ordered[round(share * (len(ordered) - 1))]
                                  for name, share in shares.items() if ordered}}
