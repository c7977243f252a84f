#!/usr/bin/env python3
"""A keyed put with wait=running gets 200. Later a changeover that would retire the chain is cancelled. The put's retry
now gets 409 `cancelled`, though its change is committed and its chain runs (A11, A6, A12).
--control has the cancelled changeover move the chain."""
import lib


def main():
    with lib.Cluster(lib.cell()) as c:
        c.run(lib.line("side", 2))
        first = c.must("PUT", "/v1/chains/weld?wait=running", lib.line("weld"), key="k")
        slow = {"program": "v2", "startup_us": 20000000}
        step = lib.put(lib.line("weld", 1, slow)) if lib.CONTROL else lib.retire("weld")
        number = c.changeover(step, lib.put(lib.line("side", 2, slow)))
        c.must("DELETE", f"/v1/changes/{number}")
        c.reach(number, "aborted")
        status, body = c.call("PUT", "/v1/chains/weld?wait=running", lib.line("weld"), key="k")
        return (
            status != 200,
            f"""the retry got {status} {body.get('reason', '')} for change {body.get('change_id')},
            which is {c.change(first['change_id'])['state']}; weld is {c.chain('weld')['state']}""",
        )


lib.run(main)
