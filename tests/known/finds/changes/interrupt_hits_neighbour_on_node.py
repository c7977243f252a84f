"""`apply --atomic --interrupt` moves chain a into slots that overlap its own, and gives b, on the same node, a model
that loads for 4 s in the slots that b has. Chain b is interrupted too, though its room is not needed, and its PLC gets
no result for 4 s. With --control only a may be interrupted: the same changeover is admitted, and b loses nothing."""
import time

from lib import CONTROL, Cluster, cell, line, main, need


def test():
    with Cluster(cell(edges=1)) as c:
        c.models(["v1", "v2", "v3"], ["edge-1"])
        c.ends("a", 1)
        _, plc = c.ends("b", 2)

        def a(phase):
            return line("a", "v1", 1, wcet_us=40000, release_us=phase, deadline_us=83000)

        def b(model):
            return line("b", model, 2, release_us=80000, deadline_us=53000)

        c.run(a(0))
        c.run(b("v2"))
        new = b("v3")
        new["stages"][0]["startup_us"] = 4_000_000
        time.sleep(1)
        if CONTROL:
            changes = [{"op": "put", "chain": a(20000), "interrupt": True}, {"op": "put", "chain": new}]
            c.made(c.call("POST", "/v1/changeovers?wait=running", {"atomic": True, "changes": changes}))
        else:
            done = c.cli("apply", "-f", c.file([a(20000), new]), "--atomic", "--interrupt")
            need(done.returncode == 0, done.stdout + done.stderr)
        time.sleep(1)
        releases = [r["i"] for r in plc.records() if not r["cause"]]
        gap = max(y - x for x, y in zip(releases, releases[1:])) / 1e6
        return gap > 1, f"the longest time between two results of b was {gap:.1f} s, at a period of 0.1 s"


main(test)
