#!/usr/bin/env python3
"""A stage: passes on what both models have made of one frame. Its argument is the edge node that it runs on."""
import sys

import hollowmere

for turn in hollowmere.stage(sys.argv[1], "pair"):
    turn.send(bytes(turn.inputs["live"]) + bytes(turn.inputs["new"]))
