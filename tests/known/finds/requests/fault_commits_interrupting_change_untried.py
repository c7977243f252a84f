#!/usr/bin/env python3
"""An interrupting put brings a model that fails every frame. Its server is silent for 2 s while it loads. The change
is then `committed`, with no frame and no reason, and `readmit` runs the bad model outside any trial (P10, C19).
--control leaves the fault out: the change stays in `trial`, and says why."""
import time

import lib


def main():
    with lib.Cluster(lib.cell(edges=1, lanes=1)) as c:
        c.program("stage", "edge-1", "v1"), c.ends("weld")
        model = c.program("stage", "edge-1", "bad")
        c.run(lib.real("weld", "v1", stage={"wcet_us": 60000}, release_us=0))
        new = lib.real("weld", "bad", stage={"wcet_us": 60000, "startup_us": 3000000}, release_us=500, readmit=True)
        number = c.must("PUT", "/v1/chains/weld?interrupt=true", new)["change_id"]
        lib.need(c.change(number).get("interrupts"), "it does not interrupt")
        if not lib.CONTROL:
            c.fault("silence", nodes=["edge-1"])
        time.sleep(2)
        early, frames = c.change(number)["state"], len(model.seen())
        c.fault("restore", nodes=["edge-1"])
        lib.need(lib.within(15, lambda: len(model.seen()) > 20), "the model gets no frames")
        change = c.change(number)
        return (
            change["state"] == "committed",
            f"""the change was {early} after {frames} frames; after 20 failed ones
            it is {change['state']} with the reason {change.get('reason')}""",
        )


lib.run(main)
