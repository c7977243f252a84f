#!/usr/bin/env python3
"""Forty cameras are added to a protected steelworks with a 1 s hyperperiod, one call after another, each answered with
200. Two seconds after the last answer one edge node fails. Its unprotected chains must run again within 2 s, and wait
far longer. The control adds the same forty cameras in one call."""
import time

from lib import CONTROL, Cluster, SetUp, main, option
from lib_plants import protected_works


def test():
    plant, chains = protected_works(option("--seed", 9601), option("--slow-us", 1_000_000))
    cells = [node for node in plant["nodes"] if node["id"].endswith("-sw")][: option("--cameras", 40)]
    with Cluster(plant, agents=2, traffic=0.01, planners=option("--planners", 0)) as c:
        c.load(chains)
        c.record()
        time.sleep(3)
        for cell in cells:
            name = cell["id"] + "-new-cam"
            plant["nodes"].append({"id": name, "kind": "device", "zone": cell["zone"]})
            plant["links"].append({"id": name + "-cable", "a": cell["id"], "b": name, "mbps": 1000})
            if (cell is cells[-1] or not CONTROL) and (answer := c.call("PUT", "/v1/plant", plant))[0] != 200:
                if answer[0] != 429:
                    raise SetUp(f"the plant's change: {answer}")
                break
        time.sleep(2)
        status = next(s for s in c.state.values() if "protection" not in s["spec"])
        node = [next(hop["node"] for hop in status["grants"][0]["hops"] if "node" in hop)]
        took = c.repairs(c.fail(node), node, patience=60)
        if not took:
            raise SetUp("no chain was displaced")
        worst = max(took.values())
        return (
            worst > 2,
            (
                f"{len(took)} chains of one failed node were out for up to {worst:.1f} s, after"
                f" {1 if CONTROL else len(cells)} changes of the plant"
            ),
        )


main(test)
