#!/usr/bin/env python3
"""The steelworks is full of about 2,200 stations, each a graph of 2 to 8 cameras, and one area's 40 edge nodes fail.
Each of the stations there must run again or be revoked within 2 s. Nearly all stay `displaced` for longer.
The control has 1,600 stations, so that the same failure finds room."""
import time
from collections import Counter

from lib import CONTROL, Cluster, SetUp, main, option
from lib_plants import stations


def test():
    plant, chains = stations(1_600 if CONTROL else 2_800, option("--seed", 9701))
    with Cluster(plant, agents=2, traffic=0.01, planners=option("--planners", 4)) as c:
        held = c.load(chains, most_refused=10)
        c.record()
        time.sleep(4)
        busiest = Counter(
            c.nodes[hop["node"]]["zone"] for s in c.state.values() for hop in s["grants"][0]["hops"] if "node" in hop
        )
        room = [
            node["id"]
            for node in plant["nodes"]
            if node["kind"] == "edge" and node["zone"] == busiest.most_common(1)[0][0]
        ]
        took = c.repairs(c.fail(room), room)
        # A station that has lost only one view still gives results, so only those that said `displaced` count.
        took = {s["id"]: took[s["id"]] for _, s in c.history if s["state"] == "displaced"}
        if not took:
            raise SetUp("no station was displaced")
        late = sum(seconds > 2 for seconds in took.values())
        return (
            late > 0,
            (
                f"of {len(held)} stations {len(took)} were displaced, {late} of them for over 2 s; the last ran or was"
                f" revoked after {max(took.values()):.1f} s"
            ),
        )


main(test)
