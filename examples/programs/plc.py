#!/usr/bin/env python3
"""A sink: prints each period's result, or why there is none."""
import hollowmere

for result in hollowmere.sink("plc-1", "spots"):
    if result.cause:
        print(f"{result.instance}: no result: {result.cause}", flush=True)
    else:
        spots = int.from_bytes(result.payload, "little")
        print(f"{result.instance}: {spots} spots, after {hollowmere.now_us() - result.release_us} us", flush=True)
