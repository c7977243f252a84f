#!/usr/bin/env python3
"""An atomic changeover retires a chain with state and puts it with another sink. The retire ends the state, yet the
put is refused as `impossible` because the state "would begin anew" (T7, C26). --control sends the two one by one."""
import lib


def main():
    with lib.Cluster(lib.cell()) as c:
        c.program("stage", "edge-1", "track"), c.ends("weld")
        chain = lib.real("weld", "track", stage={"state_bytes": 64}, deadline_us=100000)
        c.run(chain)
        changes = [lib.retire("weld"), lib.put({**chain, "sink": "plc-2"})]
        status, body = c.call("POST", "/v1/changeovers", {"atomic": not lib.CONTROL, "changes": changes})
        last = body.get("results", [body])[-1]
        return last.get("reason") == "impossible", f"{status} {last.get('state') or last}"


lib.run(main)
