#!/usr/bin/env python3
"""A sink: holds a new model against the live one, and prints their tally whenever either finds a defect."""
from __future__ import annotations

import collections
import struct

import hollowmere

tallies: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
for result in hollowmere.sink("review", "spots"):
    if result.cause:
        print(f"no result: {result.cause}, at {result.hop or 'an unknown hop'}", flush=True)
        continue
    live, new = struct.unpack("<II", result.payload)
    model = result.made_by[1][0]  # the program of the spec's second stage
    tally = tallies[model]
    tally.update(frames=1, defects=live > 0, found=live > 0 and new > 0, extra=live == 0 and new > 0)
    if live or new:
        print(f"{model}: found {tally['found']} of {tally['defects']} defects, and {tally['extra']} others, "
              f"in {tally['frames']} frames", flush=True)
