#!/usr/bin/env python3
"""A source: pushes a picture of each part, with its serial number as the tag and its kind as the recipe."""
import time

import conveyor
import hollowmere

source = hollowmere.source("cam-1", "weld-check")
while source.wait():  # until this server has the camera
    part = conveyor.next_part(hollowmere.now_us())
    time.sleep(max(0, part.passes_us - hollowmere.now_us()) / 1e6)
    if source.push(part.picture(), taken_us=part.passes_us, tag=b"%d" % part.serial, recipe=part.kind):
        print(f"part {part.serial}: pushed", flush=True)
