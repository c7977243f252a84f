#!/usr/bin/env python3
"""The agent of a chain's sink is killed and started again. The frames that were on their way die with it, a deadline's
worth. Those cycles are neither counted nor shown as `unobserved`, so /v1/delivery comes out short at each restart. A23,
P8. --control restarts the agent of the chain's edge node."""
import time

import lib


def test():
    with lib.Cluster(lib.cell(2, cycle=10000, jitter=1000)) as c:
        c.run(lib.line("weld", None, wcet_us=1000, on=["edge-1"]))

        def reading():
            time.sleep(2)
            began, row = time.monotonic(), c.counts("weld")
            return (began, row) if time.monotonic() - began < 0.02 else reading()

        (began, first), victim = reading(), c.agent("edge-1" if lib.CONTROL else "sw-1")
        for _ in range(2):
            victim.kill()
            time.sleep(0.3)
            victim.start()
            ended, last = reading()
        lib.need(c.get("weld")["state"] == "running", c.get("weld"))
        due, counted, unobserved = (
            round((ended - began) * 100),
            last["cycles"] - first["cycles"],
            last.get("unobserved", 0),
        )
        return (
            due - counted - unobserved > 8,
            f"over two restarts {due} cycles were due; {counted} are counted, and {unobserved} are unobserved",
        )


lib.main(test)
