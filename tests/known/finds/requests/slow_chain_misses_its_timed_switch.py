#!/usr/bin/env python3
"""A timed changeover gives a new model to a quick chain and to one with a period of 4 s, with 2 s of notice. It is
accepted, armed and confirmed, yet the slow chain's first frame after the switch gets the old model (C2, C14, C15).
--control gives 6 s of notice."""
import time

import lib


def main():
    with lib.Cluster({**lib.cell(), "hyperperiod_us": 4000000}) as c:
        c.program("stage", "edge-1", "v1"), c.program("stage", "edge-2", "v2")
        camera, slow_plc = c.ends("slow")
        quick_plc = c.ends("quick", 2)[1]

        def specs(model):
            return lib.real("slow", model, period_us=4000000, release_us=500000), lib.real("quick", model, 2)

        for spec in specs("v1"):
            c.run(spec)
        since = lib.now()
        lib.need(lib.within(6, lambda: camera.seen(since)), "no turn")
        time.sleep(1.2)  # the next hyperperiod now begins in 2.3 s
        body = {"at": lib.iso(time.time() + (6 if lib.CONTROL else 2)), "changes": [lib.put(s) for s in specs("v2")]}
        status, answer = c.call("POST", "/v1/changeovers", body)
        if answer.get("reason") == "too_late":
            return False, "it is refused as too late"
        lib.need(status == 200, answer)
        c.reach(answer["change_id"], "armed")
        lib.need(lib.within(0.8, lambda: not c.change(answer["change_id"])["unconfirmed"]), "not confirmed")
        at_us = c.chain("slow")["next"]["at_us"]
        c.reach(answer["change_id"], "committed", 20)
        old = [
            [(r["i"] - at_us) // 1000 for r in plc.seen() if r["i"] >= at_us and r["text"] != "v2" and r["text"]]
            for plc in (slow_plc, quick_plc)
        ]
        return any(old), f"results of v1, by ms after the switch: slow {old[0]}, quick {old[1]}"


lib.run(main)
