#!/usr/bin/env python3
"""An open changeover retires `old` and takes its slots. `old` shares its program with `mate`, which is then retired.
A newcomer is given that program's memory, so after a cancel `old` stays displaced for good (C18, C3, P10, P1).
--control retires `mate` before the changeover, and the newcomer is refused."""
import time

import lib


def end_mate(c):
    c.must("DELETE", "/v1/chains/mate")
    lib.need(lib.within(5, lambda: not c.chain("mate")["grants"]), "mate does not drain")


def main():
    plant = lib.cell(lanes=1)
    plant["nodes"][-2]["memory_mb"] = 1000
    with lib.Cluster(plant) as c:
        model = {"on": ["edge-1"], "program": "model", "memory_mb": 700}
        c.run(lib.line("old", 1, {**model, "wcet_us": 55000}))
        c.run(lib.line("mate", 2, {**model, "wcet_us": 1000}))
        c.run(lib.line("side", 2, {"on": ["edge-2"]}))
        if lib.CONTROL:
            end_mate(c)
        side = lib.line("side", 2, {"on": ["edge-2"], "program": "v2", "startup_us": 30000000})
        new = lib.line("new", 1, {"on": ["edge-1"], "wcet_us": 55000})
        number = c.changeover(lib.retire("old"), lib.put(new), lib.put(side))
        if not lib.CONTROL:
            end_mate(c)
        newcomer = lib.line("newcomer", 2, {**model, "program": "other", "wcet_us": 1000}, priority=0)
        status, body = c.call("PUT", "/v1/chains/newcomer", newcomer)
        c.must("DELETE", f"/v1/changes/{number}")
        c.reach(number, "aborted")
        time.sleep(5)
        old = c.chain("old")
        return (
            old["state"] != "running",
            f"""the newcomer got {status} {body.get('reason', '')}; 5 s after the cancel
            old is {old['state']} with {len(old['grants'])} grants {old.get('message', '')}""",
        )


lib.run(main)
