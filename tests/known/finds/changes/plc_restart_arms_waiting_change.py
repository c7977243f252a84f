"""A put gives a chain another camera, whose program is not started yet, so the change waits and the old camera goes on.
The PLC's program restarts, which takes a second. That arms the change: the old camera is stopped, and the PLC gets no
result from then on. With --control the same restart comes before the put."""
import time

from lib import CONTROL, Cluster, cell, line, main, need, now


def test():
    with Cluster(cell(edges=1)) as c:
        c.models(["v1"], ["edge-1"])
        _, plc = c.ends("weld")
        c.run(line("weld", "v1"))

        def restarted():
            plc.kill()
            time.sleep(1)
            again = c.start(*plc.what)
            time.sleep(3)
            return again

        if CONTROL:
            plc = restarted()
        number = c.made(c.put(line("weld", "v1", source="cam-2")))
        time.sleep(3)
        need(c.change(number)["state"] == "preparing" and plc.good(now() - 1000000), c.change(number))
        if not CONTROL:
            plc = restarted()
        since = now()
        time.sleep(8)
        change = c.change(number)
        return (
            plc.good(since) < 40,
            f"the change is {change['state']} ({change.get('waiting')}); in 8 s the PLC heard {plc.heard(since)}",
        )


main(test)
