#!/usr/bin/env python3
"""Nine in ten of the steelworks' 3,000 chains are protected, and one in five has a period of 2.5 s. One area's 40 edge
nodes fail. There is room for all their chains, which must run again within 2 s. They take over 3 s. In the control the
slow chains have a period of 100 ms."""
import time
from collections import Counter

from lib import CONTROL, Cluster, SetUp, main, option
from lib_plants import protected_works


def test():
    plant, chains = protected_works(option("--seed", 9501), 100_000 if CONTROL else option("--slow-us", 2_500_000))
    with Cluster(plant, agents=2, traffic=0.01, planners=option("--planners", 1)) as c:
        held = c.load(chains)
        c.record()
        time.sleep(5)
        busiest = Counter(
            c.nodes[hop["node"]]["zone"] for s in c.state.values() for hop in s["grants"][0]["hops"] if "node" in hop
        )
        room = [
            node["id"]
            for node in plant["nodes"]
            if node["kind"] == "edge" and node["zone"] == busiest.most_common(1)[0][0]
        ]
        took = c.repairs(c.fail(room), room)
        if not took:
            raise SetUp("no chain was displaced")
        late, revoked = sum(seconds > 2 for seconds in took.values()), sum(
            c.state[name]["state"] == "revoked" for name in took
        )
        return (
            late > 0,
            (
                f"of {len(held)} chains {len(took)} were out, {late} of them for over 2 s and the last for"
                f" {max(took.values()):.1f} s; {revoked} were revoked"
            ),
        )


main(test)
