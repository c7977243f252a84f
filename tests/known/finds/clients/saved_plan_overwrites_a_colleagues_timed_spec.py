"""A plan for a set time is saved. A colleague then sets another spec of that chain for the same time. The saved plan is
not refused as stale: it replaces the colleague's spec, and exits with 0. With --undo an undo file likewise ends a
colleague's later timed change. With --control the colleague's spec is put at once, and the plan is stale."""
import sys
import time

from lib import CONTROL, Cluster, cell, iso, line, main, need


def test():
    with Cluster(cell(1), "--agents", "1") as c:
        at, saved = ("--at", iso(time.time() + 600)), c.tmp + "/saved.json"
        need(
            c.cli("apply", "-f", c.file(line("weld", None)), "--undo", saved).returncode == 0, "the chain does not run"
        )
        if "--undo" not in sys.argv:
            need(
                c.cli("plan", "-f", c.file(line("weld", None, wcet_us=12000)), *at, "--save", saved).returncode == 1,
                "no plan",
            )
        need(
            c.cli("apply", "-f", c.file(line("weld", None, wcet_us=15000)), *([] if CONTROL else at)).returncode == 0,
            "the colleague's spec",
        )
        done = c.cli("apply", "-f", saved)
        status = c.get("weld")
        wcet = None if status["state"] == "retired" else status.get("next", status)["spec"]["stages"][0]["wcet_us"]
        return (
            wcet != 15000,
            (
                f"the saved file exits with {done.returncode}; the colleague had set wcet_us 15000, and now it is to be"
                f" {wcet}"
            ),
        )


main(test)
