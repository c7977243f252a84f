#!/usr/bin/env python3
"""An open changeover retires `old` and gives its room to `new`. It is corrected to keep `old` beside `new`, though the
two do not fit. That is not refused but committed, and `old` stays displaced with no grant (B5, P4, P10, A17, C18).
--control gives `old` a label in the correction, which is then refused with `no_room`."""
import time

import lib


def main():
    with lib.Cluster(lib.cell(lanes=1)) as c:
        heavy = {"on": ["edge-1"], "wcet_us": 60000}
        old, new = lib.line("old", 1, heavy), lib.line("new", 1, heavy)
        c.run(old), c.run(lib.line("side", 2, {"on": ["edge-2"]}))
        side = lib.line("side", 2, {"on": ["edge-2"], "program": "v2", "startup_us": 3000000})
        c.changeover(lib.retire("old"), lib.put(new), lib.put(side))
        changes = [lib.put({**old, "labels": {"a": "b"}} if lib.CONTROL else old), lib.put(new), lib.put(side)]
        status, body = c.call("POST", "/v1/changeovers", {"atomic": True, "changes": changes})
        if status == 409:
            return False, f"the correction is refused with {body['reason']}"
        lib.need(status == 200, body)
        c.reach(body["change_id"], "committed")
        time.sleep(6)
        old = c.chain("old")
        return (
            old["state"] != "running",
            f"""the correction got 200 and is committed; 6 s later old is {old['state']}
            with {len(old['grants'])} grants: {old.get('message')}""",
        )


lib.run(main)
