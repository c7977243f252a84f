#!/usr/bin/env python3
"""A put with `interrupt` is on trial on a stopped line when the chain's timed change falls due. The put's change then
says `aborted`. But its spec is kept: when the timed change is cancelled, the aborted model drives the PLC, with no
trial, and the old one is gone. C2, C19, C20, P10. --control gives the node the memory for both, so the put needs no
interruption."""
import time

import lib


def test():
    plant = lib.cell(2, lanes=2, jitter=15000)
    next(n for n in plant["nodes"] if n["id"] == "edge-1")["memory_mb"] = 4000 if lib.CONTROL else 1500
    with lib.Cluster(plant) as c:
        c.models(["v1", "v2", "v3"], ["edge-1", "edge-2"])
        camera, plc = c.ends("weld")

        def spec(model, node):
            one = lib.line("weld", model, on=[node])
            one["stages"][0]["memory_mb"] = 1000
            return one

        def state(change):
            return c.call("GET", f"/v1/changes/{change['change_id']}")[1]["state"]

        c.run(spec("v1", "edge-1"))
        camera.mood(skip=1)
        code, timed = c.call(
            "POST",
            "/v1/changeovers",
            {"at": lib.iso(time.time() + 4), "changes": [{"op": "put", "chain": spec("v3", "edge-2")}]},
        )
        lib.need(code == 200, timed)
        put = c.run(spec("v2", "edge-1"), "?interrupt=true")
        lib.need(lib.within(8, lambda: state(timed) == "trial"), "the timed change is not made")
        time.sleep(1)
        c.call("DELETE", f"/v1/changes/{timed['change_id']}")
        lib.need(lib.within(5, lambda: state(timed) == "aborted"), "it is not cancelled")
        camera.mood()
        time.sleep(3)
        heard = plc.heard(lib.now() - 1000000)
        return (
            state(put) == "aborted" and "v2" in heard,
            f"the change to v2 is {state(put)}, that to v3 {state(timed)}, and the PLC hears {heard}",
        )


lib.main(test)
