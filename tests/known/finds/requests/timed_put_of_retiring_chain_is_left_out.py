#!/usr/bin/env python3
"""A changeover replaces `day` by `night`. While it is open, the way back is set for a time, and is confirmed as armed.
The put of the retiring `day` passes for unchanged and is left out. At the time only the retire is made (P10, C12).
--control sets the way back after the commit."""
import time

import lib


def main():
    with lib.Cluster(lib.cell()) as c:
        c.program("stage", "edge-1", "v1"), c.program("stage", "edge-2", "v2")
        plcs = [c.ends(name)[1] for name in ("day", "night")]
        day, night = lib.real("day", "v1"), lib.real("night", "v2", stage={"startup_us": 3000000})
        c.run(day)
        first = c.changeover(lib.retire("day"), lib.put(night))
        if lib.CONTROL:
            c.reach(first, "committed")
        at = time.time() + 8
        back = c.changeover(lib.retire("night"), lib.put(day), at=at)
        c.reach(back, "armed")
        c.reach(first, "committed")
        lib.need(time.time() < at - 1, "the first change took too long")
        time.sleep(at + 2 - time.time())
        since = lib.now()
        time.sleep(2)
        change, results = c.change(back), sum(len(plc.good(since)) for plc in plcs)
        states = {name: c.chain(name)["state"] for name in ("day", "night")}
        return (
            states["day"] == "retired",
            f"""the timed change is {change['state']} for {change['chains']}; {states};
            the PLC got {results} in 2 s; attention: {[a['kind'] for a in c.get('/v1/cluster')['attention']]}""",
        )


lib.run(main)
