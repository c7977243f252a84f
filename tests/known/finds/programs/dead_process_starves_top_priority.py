"""A model has one process for each of a node's two lanes, and each lane is needed by one chain. One process dies, and
there is no other node. The chain of priority 9 then never gets a result again and is not revoked, while the chain of
priority 1 keeps the process that is left. In the control no process dies."""
import time

from lib import CONTROL, Cluster, brief, cell, line, main, need, now, within


def test():
    with Cluster(cell(1, lanes=2, cycle=200000)) as c:
        models = [c.start("stage", "edge-1", "v1", work=0.11) for _ in range(2)]
        need(
            within(20, lambda: [p["processes"] for p in c.call("GET", "/v1/nodes/edge-1")[1]["programs"]] == [2]),
            "the models do not attach",
        )
        (_, high), (_, low) = c.ends("high", 1), c.ends("low", 2)
        c.run(line("high", n=1, wcet_us=130000, priority=9, deadline_us=300000))
        c.run(line("low", n=2, wcet_us=130000, priority=1, deadline_us=300000))
        need(within(10, lambda: high.good() > 5 and low.good() > 5), high.heard())
        if not CONTROL:
            models[0].kill()
        time.sleep(3)
        since = now()
        time.sleep(6)
        return (
            not high.good(since) and c.get("high")["state"] != "revoked",
            (
                f"from 3 to 9 s later, priority 9 heard {high.heard(since)} and priority 1 heard {low.heard(since)};"
                f" {brief(c.get('high'))}; {c.attention()}"
            ),
        )


main(test)
