#!/usr/bin/env python3
"""One atomic changeover adds 4,500 protected chains to a steelworks with a hyperperiod of 2.5 s. One edge node fails
while it is decided. Its chain, which is no part of the changeover, must run again within 2 s. It is out for 3 s or
more. In the control the hyperperiod is 100 ms."""
import time

from lib import CONTROL, Cluster, SetUp, later, main, option, puts
from lib_plants import protected_works


def test():
    plant, chains = protected_works(
        option("--seed", 9502), 100_000 if CONTROL else option("--slow-us", 2_500_000), "full", option("--chains", 5000)
    )
    for link in plant["links"]:
        link["mbps"] *= 10
    with Cluster(plant, agents=2, traffic=0.01, planners=option("--planners", 1)) as c:
        c.load([chain for chain in chains if "protection" not in chain])
        c.record()
        time.sleep(3)
        nodes = {
            next(hop["node"] for hop in s["grants"][0]["hops"] if "node" in hop): name for name, s in c.state.items()
        }
        node, name = nodes.popitem()
        changeover = later(
            c.call,
            "POST",
            "/v1/changeovers",
            {"atomic": True, "changes": puts(s for s in chains if "protection" in s)},
            parse=False,
        )
        # A read that takes long shows that the changeover has reached the log.
        while changeover.is_alive():
            read = later(c.call, "GET", "/v1/chains/" + name, at=1)
            read.join(0.2)
            if read.is_alive():
                break
            time.sleep(0.02)
        took = c.repairs(c.fail([node]), [node])
        changeover.join()
        read.join()
        if changeover.result[0] not in (200, 413, 429) or name not in took:
            raise SetUp(f"the changeover: {str(changeover.result)[:300]}")
        return (
            took[name] > 2,
            f"a chain outside the changeover was out for {took[name]:.1f} s, and a read took {read.took:.1f} s",
        )


main(test)
