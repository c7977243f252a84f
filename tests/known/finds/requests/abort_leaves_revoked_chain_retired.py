#!/usr/bin/env python3
"""A `readmit` chain is revoked, since its server is off. An atomic changeover retires and puts it, and moves another
chain. It does not interrupt, and is cancelled. The chain stays retired, and never comes back (P10, C8, F10).
--control has the put without the retire."""
import time

import lib


def main():
    with lib.Cluster(lib.cell()) as c:
        c.run(lib.line("weld", stage={"on": ["edge-1"]}, readmit=True))
        c.run(lib.line("side", 2, {"on": ["edge-2"]}))
        c.fault("silence", nodes=["edge-1"])
        lib.need(lib.within(5, lambda: c.chain("weld")["state"] == "revoked"), "weld is not revoked")
        slow = {"on": ["edge-2"], "program": "v2", "startup_us": 20000000}
        changes = [lib.put(lib.line("weld", 1, slow, readmit=True)), lib.put(lib.line("side", 2, slow))]
        number = c.changeover(*[lib.retire("weld")] * (not lib.CONTROL), *changes)
        if c.call("DELETE", f"/v1/changes/{number}")[1].get("reason") == "out_of_step":
            return False, "the change says that it has no way back"
        c.reach(number, "aborted")
        c.fault("restore", nodes=["edge-1"])
        lib.within(8, lambda: c.chain("weld")["state"] == "running")
        time.sleep(0.2)
        weld = c.chain("weld")
        return (
            weld["state"] == "retired",
            f"""the change is aborted; edge-1 is {c.get('/v1/nodes/edge-1')['condition']}
            again, and weld is {weld['state']} with the stages {weld['spec']['stages']}""",
        )


lib.run(main)
