"""On a stopped line `apply --prune` has added a successor with a broken model, and has kept the old chain. The same
files, by `plan --prune --save` and `apply`, retire the old chain for good and exit with 0, though no frame has come.
With --at the second run is timed, with the same effect. With --control it is `apply --prune --atomic`, which keeps the
chain."""
import sys
import time

from lib import CONTROL, Cluster, LINE, PRUNE, cell, line, main, need, now, stopped_line


def test():
    with Cluster(cell(1), "--agents", "1") as c:
        camera, plc = stopped_line(c)
        files = ("-f", c.file(line("new", "bad", **LINE)), *PRUNE)
        c.cli("apply", *files, "--timeout", "2s")
        need(
            c.get("old")["state"] == "running" and c.get("new").get("untested"),
            "the first run has not kept the old chain",
        )
        if CONTROL or "--at" in sys.argv:
            done = c.cli("apply", *files, *(["--atomic"] if CONTROL else ["--at", "+3s"]), "--timeout", "2s")
        else:
            c.cli("plan", *files, "--save", c.tmp + "/plan.json")
            done = c.cli("apply", "-f", c.tmp + "/plan.json", "--timeout", "2s")
        time.sleep(4)
        since = now()
        camera.mood()
        time.sleep(4)
        old = c.get("old")["state"]
        return (
            old == "retired",
            (
                f"the second run exits with {done.returncode}; 4 s after the line has started, old is {old} and the new"
                f" chain's PLC has heard {plc.heard(since)}"
            ),
        )


main(test)
