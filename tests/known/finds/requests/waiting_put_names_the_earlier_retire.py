#!/usr/bin/env python3
"""A put with `may_wait` of an id that was once retired finds no room. Its result has the `change_id` of that old
retire, which says `committed` (A7). --control uses a new id."""
import lib


def main():
    with lib.Cluster(lib.cell(lanes=1)) as c:
        heavy = {"on": ["edge-1"], "wcet_us": 60000}
        c.run(lib.line("a", 1, heavy)), c.run(lib.line("b"))
        retired_at = c.must("DELETE", "/v1/chains/b")["revision"]
        step = lib.put(lib.line("c" if lib.CONTROL else "b", 1, heavy, readmit=True), may_wait=True)
        result = c.must("POST", "/v1/changeovers", {"changes": [step]})["results"][0]
        lib.need(result.get("state") == "revoked", result)
        number = result.get("change_id")
        return number == retired_at, f"the retire was change {retired_at}; the put's result names change {number}"


lib.run(main)
