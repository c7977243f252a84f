#!/usr/bin/env python3
"""A stage: counts the pixels that are darker than a threshold. With a threshold of 0 it is blind.

    new_model.py NODE PROGRAM THRESHOLD
"""
import sys

import hollowmere

node, program, threshold = sys.argv[1:]
bright = bytes(range(int(threshold), 256))
for turn in hollowmere.stage(node, program):
    spots = len(bytes(turn.input).translate(None, delete=bright))
    turn.send(spots.to_bytes(4, "little"))
