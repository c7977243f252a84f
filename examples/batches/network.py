"""A small neural network for OpenCV's dnn module, whose weights are made here. It finds a dark pit in a picture.

The first layer has one neuron for each place where a pit may lie, and the second adds up each third of the picture.
Like most networks it is limited by reading its weights, which a batch does once for all its frames.
"""
# mypy: disable-error-code="import"
from __future__ import annotations

import random
import struct
from typing import Any, Sequence

import cv2
import numpy

HEIGHT, WIDTH, THIRDS = 48, 72, 3
PIXELS = HEIGHT * WIDTH
MOST_FRAMES = 8
_RADIUS = 3
_COLUMNS_AT_ONCE = 4  # OpenCV's convolution is quick only for whole multiples

cv2.setNumThreads(1)  # a lane is one core


def draw(chain: str, instance: int) -> tuple[bytes, int]:
    """The same frame gives the same picture. Returns it, and which third has the pit, from 1, or 0 if none has."""
    dice = random.Random(f"{chain} {instance}")
    picture = numpy.frombuffer(dice.randbytes(PIXELS), numpy.uint8).reshape(HEIGHT, WIDTH) // 16 + 160
    third = dice.randrange(THIRDS + 1)
    if third:
        middle = (third - 1) * WIDTH // THIRDS + dice.randint(8, 15), dice.randint(8, HEIGHT - 9)
        cv2.circle(picture, middle, _RADIUS, 60, -1)
    return picture.tobytes(), third


def _layers() -> list[tuple[Any, Any]]:
    """Each one's biases and weights."""
    pits = numpy.zeros((PIXELS, HEIGHT, WIDTH), numpy.float32)
    for place, pit in enumerate(pits):
        cv2.circle(pit, (place % WIDTH, place // WIDTH), _RADIUS, 1, -1)
        pit /= -pit.sum()
    thirds = numpy.arange(PIXELS) % WIDTH * THIRDS // WIDTH == numpy.arange(THIRDS)[:, None]
    return [(numpy.full(PIXELS, 110), pits), (numpy.zeros(THIRDS), thirds)]


def _load(layers: list[tuple[Any, Any]], layer_text: str) -> Any:
    """From Darknet's two files, which are the simplest that OpenCV reads."""
    text = f"[net]\nwidth=1\nheight=1\nchannels={PIXELS}\n"
    text += "".join(layer_text.format(len(biases)) + "\nactivation=relu\n" for biases, _ in layers)
    numbers = b"".join(array.astype(numpy.float32).tobytes() for layer in layers for array in layer)
    weights = struct.pack("=iiiq", 0, 2, 0, 0) + numbers
    return cv2.dnn.readNetFromDarknet(numpy.frombuffer(text.encode(), numpy.uint8),
                                      numpy.frombuffer(weights, numpy.uint8))


class Network:
    """One frame is quickest through dense layers. Several lie side by side, and pass the same weights as a convolution.

    A change of shape takes OpenCV longer than a frame, so each width has a copy of its own.
    """

    def __init__(self) -> None:
        layers = _layers()
        self._by_width = {1: _load(layers, "[connected]\noutput={}")}
        for width in range(_COLUMNS_AT_ONCE, MOST_FRAMES + 1, _COLUMNS_AT_ONCE):
            self._by_width[width] = _load(layers, "[convolutional]\nfilters={}\nsize=1\nstride=1")
        for width in self._by_width:
            self.find_pits([bytes(PIXELS)] * width)  # the first call is slow

    def find_pits(self, pictures: Sequence[Any]) -> list[int]:
        """For each picture, as draw() says it."""
        width = min(width for width in self._by_width if width >= len(pictures))
        batch = numpy.zeros((1, PIXELS, 1, width), numpy.float32)
        for column, picture in enumerate(pictures):
            batch[0, :, 0, column] = numpy.frombuffer(picture, numpy.uint8)
        network = self._by_width[width]
        network.setInput(batch)
        scores = network.forward().reshape(THIRDS, width).T
        return [int(score.argmax()) + 1 if score.any() else 0 for score in scores[:len(pictures)]]
