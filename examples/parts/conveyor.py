"""Stands in for a conveyor with a photo-eye. It goes by this machine's clock, so all programs see the same parts."""
from __future__ import annotations

import random
from typing import NamedTuple

MEAN_GAP_US = 300_000


class Part(NamedTuple):
    serial: int
    passes_us: int  # the photo-eye
    kind: str
    pores: int

    def is_bad(self) -> bool:
        return self.pores > {"thin": 2, "thick": 5}[self.kind]

    def picture(self) -> bytes:
        return bytes(self.pores).ljust(60_000, b"\xb4")


def part(serial: int) -> Part:
    draw = random.Random(serial)
    passes_us = serial * MEAN_GAP_US + draw.randrange(100_000)
    return Part(serial, passes_us, draw.choice(["thin", "thick"]), draw.randrange(8))


def next_part(after_us: int) -> Part:
    first = part(after_us // MEAN_GAP_US)
    return first if first.passes_us > after_us else part(first.serial + 1)
