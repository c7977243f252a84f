#!/usr/bin/env python3
"""A stage: counts a picture's black pixels. Its argument is the edge node that it runs on."""
import sys

import hollowmere

for turn in hollowmere.stage(sys.argv[1], "count-spots"):
    spots = bytes(turn.input).count(0)
    turn.send(spots.to_bytes(4, "little"))
