"""A timed change keeps a chain's model v1 and alters its priority. Then v1 breaks, and a put replaces it by v2. At the
time the chain goes from v2 to v1 with no trial: the change is committed, and the PLC hears only `failed`. With
--control the same timed change is set after the put, and is aborted."""
import time

from lib import CONTROL, Cluster, brief, cell, iso, line, main, now


def test():
    with Cluster(cell(edges=1)) as c:
        models = c.models(["v1", "v2"], ["edge-1"])
        _, plc = c.ends("weld")
        c.run(line("weld", "v1"))
        at = time.time() + 8

        def timed():
            return c.made(c.changeover(line("weld", "v1", priority=7), at=iso(at)))

        if not CONTROL:
            c.reaches(number := timed(), "armed")
        c.run(line("weld", "v2"))
        time.sleep(1)
        models["edge-1", "v1"].mood(fail=1)
        if CONTROL:
            c.reaches(number := timed(), "armed")
        time.sleep(at + 4 - time.time())
        since = now()
        time.sleep(2)
        state = c.change(number)["state"]
        return (
            state == "committed",
            (
                f"the timed change is {state}; {brief(c.get('weld'))}; from 4 to 6 s after its time the PLC hears"
                f" {plc.heard(since)}"
            ),
        )


main(test)
