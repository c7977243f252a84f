"""A node is drained, and the chain's model takes 10 s to load in its new place. Meanwhile the PLC's program restarts,
which takes a second. The working old grant is given up for that, so the PLC gets no result until the load is over. With
--control the same restart comes before the drain. With --camera it is the camera's program that restarts."""
import sys
import time

from lib import CONTROL, Cluster, brief, cell, line, main, need, nodes_of, now, within


def test():
    with Cluster(cell(edges=2)) as c:
        c.models(["v1"], ["edge-1", "edge-2"])
        ends = list(c.ends("weld"))
        spec = line("weld", "v1")
        spec["stages"][0]["startup_us"] = 10_000_000
        node = nodes_of(c.run(spec, ""))[0]
        need(within(20, lambda: c.get("weld")["state"] == "running"), "it does not run")

        def restart():
            which = 0 if "--camera" in sys.argv else 1
            ends[which].kill()
            time.sleep(1)
            ends[which] = c.start(*ends[which].what)
            time.sleep(1.5)

        if CONTROL:
            restart()
        need(c.maintain("drain", node)[0] == 200, "no drain")
        time.sleep(0.5)
        if not CONTROL:
            restart()
        since = now()
        time.sleep(5)
        heard, weld = ends[1].heard(since), c.get("weld")
        need(within(20, lambda: ends[1].good(since)), "no result ever")
        first = next(r["t"] for r in ends[1].records(since) if not r["cause"])
        return (
            heard.get("v1", 0) < 35,
            (
                f"in 5 s with all programs up the PLC heard {heard}; {brief(weld)}; the first result came after"
                f" {(first - since) / 1e6:.1f} s"
            ),
        )


main(test)
