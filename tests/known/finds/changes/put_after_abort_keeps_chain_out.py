"""A changeover takes the room of a simulated chain that it retires, and is cancelled. The chain is put at once with a
model that loads for 15 s. Its old spec does not get its room back meanwhile, though that is free and booked for it.
With --control the put comes 3 s after the cancel."""
import time

from lib import CONTROL, Cluster, brief, cell, line, main, need


def test():
    with Cluster(cell(edges=1)) as c:
        c.models(["v1"], ["edge-1"])
        c.ends("new", 2, skip=1)
        c.run(line("old", None, wcet_us=60000, deadline_us=400000))
        swap = c.made(c.changeover("old", line("new", "v1", 2, wcet_us=60000, deadline_us=400000)))
        c.reaches(swap, "trial")
        need(c.cancel(swap)[0] == 200, "no cancel")
        time.sleep(3 if CONTROL else 0)
        spec = line("old", None, wcet_us=20000, deadline_us=400000)
        spec["stages"][0].update(program="m2", startup_us=15_000_000)
        code = c.put(spec)[0]
        time.sleep(4)
        need(not c.get("new")["grants"], "the cancelled chain has not drained")
        before = c.counts("old")
        time.sleep(8)
        after, old = c.counts("old"), c.get("old")
        due, good = (after[key] - before[key] for key in ("cycles", "on_time"))
        return (
            old["state"] == "displaced" or good < due / 2 or due == 0,
            (
                f"the put got {code}; from 4 to 12 s after it {good} of {due} cycles were on time;"
                f" {brief(old)} {old.get('message', '')}"
            ),
        )


main(test)
