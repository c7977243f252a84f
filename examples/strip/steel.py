"""Draws pictures of rolled steel strip, and finds the defects in them."""
# mypy: disable-error-code="import"
from __future__ import annotations

import random
from typing import Any

import cv2
import numpy

HEIGHT, WIDTH = 200, 300
MOST_DEFECTS = 3
Picture = Any  # grey, one byte a pixel
Box = tuple[int, int, int, int]  # left, top, width, height

cv2.setNumThreads(1)  # a lane is one core


def _coil() -> Picture:
    """Streaks along the rolling direction, grain, and light that falls off towards the strip's edges."""
    noise = numpy.random.default_rng(1)
    streaks = cv2.blur(noise.normal(0, 22, (HEIGHT, 20 * WIDTH)), (41, 1))
    light = 165 - 35 * numpy.linspace(-1, 1, HEIGHT)[:, None] ** 2
    return (light + streaks + noise.normal(0, 2, streaks.shape)).astype(numpy.uint8)


_COIL = _coil()


def draw(instance: int, picture: Picture) -> list[tuple[int, int]]:
    """The same instance gives the same picture. Returns the middle of each scratch, pit or patch of scale."""
    dice = random.Random(instance)
    start = dice.randrange(_COIL.shape[1] - WIDTH)
    picture[:] = _COIL[:, start:start + WIDTH]
    middles = []
    for third in dice.sample(range(MOST_DEFECTS), dice.choice((0, 0, 1, 1, 2, 3))):
        x, y = third * 100 + dice.randint(35, 65), dice.randint(30, HEIGHT - 30)
        kind, slant = dice.randrange(3), dice.randint(-12, 12)
        if kind == 0:
            cv2.line(picture, (x - 25, y - slant), (x + 25, y + slant), 235, 2, cv2.LINE_AA)
        elif kind == 1:
            cv2.circle(picture, (x, y), dice.randint(3, 6), 55, -1, cv2.LINE_AA)
        else:
            cv2.ellipse(picture, (x, y), (dice.randint(10, 22), dice.randint(4, 8)), slant, 0, 360, 85, -1, cv2.LINE_AA)
        middles.append((x, y))
    return middles


def find_defects(picture: Picture) -> list[Box]:
    """A defect is a patch that differs much from the mean of its row."""
    rows = cv2.repeat(cv2.reduce(picture, 1, cv2.REDUCE_AVG), 1, WIDTH)
    _, odd = cv2.threshold(cv2.absdiff(cv2.blur(picture, (3, 3)), rows), 28, 255, cv2.THRESH_BINARY)
    contours, _ = cv2.findContours(odd, cv2.RETR_EXTERNAL, cv2.CHAIN_APPROX_SIMPLE)
    return [cv2.boundingRect(contour) for contour in contours if cv2.contourArea(contour) >= 8][:MOST_DEFECTS]


def picture_in(buffer: memoryview | bytearray) -> Picture:
    return numpy.frombuffer(buffer, numpy.uint8).reshape(HEIGHT, WIDTH)
