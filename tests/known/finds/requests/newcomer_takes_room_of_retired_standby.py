#!/usr/bin/env python3
"""An open changeover retires `old`, which has a standby, and takes a part of the room of one copy. The rest of that
room is not kept, and a newcomer gets it. After a cancel `old` has no standby, and one failure revokes it (C18, P10).
--control gives `old` no standby, and the newcomer is refused."""
import time

import lib


def main():
    with lib.Cluster(lib.cell(edges=3, lanes=1)) as c:
        nodes = ["edge-1"] if lib.CONTROL else ["edge-1", "edge-2"]
        c.run(lib.line("old", 1, {"on": nodes, "wcet_us": 80000}, standby=not lib.CONTROL))
        c.run(lib.line("side", 2, {"on": ["edge-3"]}))
        side = lib.line("side", 2, {"on": ["edge-3"], "program": "v2", "startup_us": 30000000})
        small = {"on": ["edge-1"], "wcet_us": 30000}
        number = c.changeover(lib.retire("old"), lib.put(lib.line("new", 1, small)), lib.put(side))
        status, body = c.call("PUT", "/v1/chains/newcomer", lib.line("newcomer", 2, small, priority=0))
        c.must("DELETE", f"/v1/changes/{number}")
        c.reach(number, "aborted")
        time.sleep(4)
        lacks = c.chain("old").get("standby_missing", False)
        c.fault("silence", nodes=["edge-2"])
        time.sleep(2.5)
        state = c.chain("old")["state"]
        return (
            lacks or state != "running",
            f"""the newcomer got {status} {body.get('reason', '')}; after the cancel
            standby_missing is {lacks}, and after the loss of edge-2 old is {state}""",
        )


lib.run(main)
