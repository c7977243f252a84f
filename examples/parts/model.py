#!/usr/bin/env python3
"""A stage: rejects a weld with more pores than its recipe allows. Its argument is the edge node that it runs on."""
import sys

import hollowmere

for turn in hollowmere.stage(sys.argv[1], "count-pores"):
    pores = bytes(turn.input).count(0)
    turn.send(b"R" if pores > turn.params["most_pores"] else b"P")
