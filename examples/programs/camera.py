#!/usr/bin/env python3
"""A source: sends a grey picture of 300 by 200 pixels in each period. Every tenth has a few dark pixels."""
import hollowmere

for number, turn in enumerate(hollowmere.source("cam-1", "spots")):
    picture = bytearray([180]) * 60_000
    if number % 10 == 0:
        picture[30_000:30_007] = bytes(7)
    turn.send(picture)
