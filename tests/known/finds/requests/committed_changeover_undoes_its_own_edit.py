#!/usr/bin/env python3
"""An open changeover raises the priority of a chain that still loads. It is sent again, with the same edit and with
`interrupt` for another chain. That is answered 200 and committed, but the edit is taken back (P10, C21, A17).
--control cancels the first changeover before it sends the second."""
import lib


def main():
    with lib.Cluster(lib.cell(lanes=1)) as c:
        c.run(lib.line("big", 2, {"on": ["edge-2"], "wcet_us": 40000, "program": "v1"}))
        slow = {"on": ["edge-1"], "program": "slow", "startup_us": 5000000}
        c.must("PUT", "/v1/chains/weld", lib.line("weld", 1, slow, priority=1))
        edit = lib.put(lib.line("weld", 1, slow, priority=9))
        loading = lib.line("big", 2, {"on": ["edge-2"], "program": "v2", "startup_us": 20000000})
        first = c.changeover(edit, lib.put(loading))
        if lib.CONTROL:
            c.must("DELETE", f"/v1/changes/{first}")
            c.reach(first, "aborted")
        larger = lib.line("big", 2, {"on": ["edge-2"], "wcet_us": 40000, "program": "v3"}, period_us=50000)
        second = c.changeover(edit, lib.put(larger, interrupt=True))
        c.reach(second, "committed")
        lib.need(lib.within(10, lambda: c.chain("weld")["state"] == "running"), "weld does not run")
        priority = c.chain("weld")["spec"]["priority"]
        return priority != 9, f"the change is committed for {c.change(second)['chains']}; weld has priority {priority}"


lib.run(main)
