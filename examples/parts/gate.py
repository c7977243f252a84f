#!/usr/bin/env python3
"""A sink: a reject gate, which lets a part pass only on that part's own verdict."""
import hollowmere

for result in hollowmere.sink("plc-1", "weld-check"):
    verdict = result.cause or ("passed" if result.payload == b"P" else "rejected")
    age_ms = (hollowmere.now_us() - (result.taken_us or 0)) // 1000
    print(f"part {int(result.tag or 0)}: {verdict} after {age_ms} ms", flush=True)
