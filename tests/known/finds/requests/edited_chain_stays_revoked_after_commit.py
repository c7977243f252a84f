#!/usr/bin/env python3
"""A changeover changes the priority of `weld`, and loads a model for another chain. Meanwhile a short fault revokes
`weld`. A put of it gets 200 but admits nothing, and it stays revoked after the commit, on a healthy plant (C24, F10).
--control moves `weld` to the other node as well, so that its change is no edit."""
import time

import lib


def main():
    with lib.Cluster(lib.cell()) as c:
        c.run(lib.line("weld", 1, {"on": ["edge-1"]})), c.run(lib.line("side", 2, {"on": ["edge-2"]}))
        weld = lib.line("weld", 1, {"on": ["edge-2" if lib.CONTROL else "edge-1"]}, priority=9)
        side = lib.line("side", 2, {"on": ["edge-2"], "program": "v2", "startup_us": 7000000})
        number = c.changeover(lib.put(weld), lib.put(side))
        c.fault("silence", nodes=["edge-1"])
        lib.need(lib.within(4, lambda: c.chain("weld")["state"] == "revoked"), "weld is not revoked")
        c.fault("restore", nodes=["edge-1"])
        lib.need(lib.within(3, lambda: c.get("/v1/nodes/edge-1")["condition"] == "healthy"), "edge-1 is not back")
        time.sleep(0.5)
        status, body = c.call("PUT", "/v1/chains/weld", weld)
        c.reach(number, "committed")
        time.sleep(3)
        state = c.chain("weld")["state"]
        return state != "running", f"the put got {status} {body.get('state')}; 3 s after the commit weld is {state}"


lib.run(main)
