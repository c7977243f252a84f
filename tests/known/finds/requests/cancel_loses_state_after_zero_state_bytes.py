#!/usr/bin/env python3
"""A changeover lowers a tracker's `state_bytes` to 0, with the same program. That is not refused without `interrupt`,
and after a cancel the state begins anew (T10, T7, P10). --control lowers it to 1, which is refused."""
import time

import lib


def main():
    with lib.Cluster(lib.cell()) as c:
        c.program("stage", "edge-1", "track"), c.program("stage", "edge-2", "v1")
        plc = c.ends("weld")[1]
        c.run(lib.real("weld", "track", stage={"state_bytes": 64}, deadline_us=100000))
        time.sleep(2)
        less = lib.real(
            "weld", "track", 1, {"state_bytes": int(lib.CONTROL)}, deadline_us=100000, params={"stateless": True}
        )
        # The line of `idle` stands still, so the change stays in its trial.
        changes = [lib.put(less), lib.put(lib.real("idle", "v1", 2))]
        status, body = c.call("POST", "/v1/changeovers", {"at": lib.iso(time.time() + 2), "changes": changes})
        if status == 409:
            return False, f"refused: {body['message']}"
        c.reach(body["change_id"], "trial")
        time.sleep(1.5)
        most = max(int(text.split()[1]) for text in plc.good())
        c.must("DELETE", f"/v1/changes/{body['change_id']}")
        since = lib.now()
        time.sleep(1.5)
        last = int(plc.good()[-1].split()[1])
        return (
            last < most,
            f"""the count was {most} before the change, and is {last} after the cancel;
            state_reset was told {sum(bool(r['reset']) for r in plc.seen(since))} times""",
        )


lib.run(main)
