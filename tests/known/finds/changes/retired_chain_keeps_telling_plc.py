"""On a passive plant, a new chain whose model fails is retired, and set again for a later time with its PLC on another
host. The old host then tells the PLC `no_grant` in every period until that time, though the chain has no frame and none
is due. With --control the chain is set again with its PLC on the same host."""
import time

from lib import CONTROL, Cluster, iso, line, main, need, now, passive_cell, within


def test():
    with Cluster(passive_cell()) as c:
        c.models(["bad", "v2"], ["edge-1", "edge-2"])
        cameras, plcs = c.hosted("source", "cam-1", "weld"), c.hosted("sink", "plc-1", "weld")
        time.sleep(2)
        c.maintain("cordon", "edge-2")
        c.run(line("weld", "bad"), "")
        need(within(10, lambda: plcs[0].heard().get("failed", 0) > 5), "no frames")
        need(c.call("DELETE", "/v1/chains/weld")[0] == 200, "no retire")
        if not CONTROL:
            c.maintain("uncordon", "edge-2")
            c.maintain("cordon", "edge-1")
        c.reaches(c.made(c.changeover(line("weld", "v2"), at=iso(time.time() + 3600))), "armed")
        time.sleep(3)
        since = now()
        time.sleep(10)
        heard, turns = [plc.heard(since) for plc in plcs], sum(len(one.records(since)) for one in cameras)
        return (
            any(heard),
            (
                f"from 3 to 13 s after the retire the camera had {turns} turns, and the PLC heard {heard} from its two"
                " hosts"
            ),
        )


main(test)
