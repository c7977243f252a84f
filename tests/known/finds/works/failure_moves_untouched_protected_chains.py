#!/usr/bin/env python3
"""The steelworks holds about 4,400 chains with `edge` protection, and one edge node fails; if that shows nothing, then
another, up to four. A chain with neither a grant nor a fallback on that node must keep its grant. Some are moved to
other slots or nodes. The control leaves the failures out."""
import time
from collections import Counter

from lib import CONTROL, Cluster, generate, main, now, option


def test():
    plant, chains = generate("--seed", option("--seed", 9777), "--chains", 4400)
    with Cluster(plant, agents=2, traffic=0.01) as c:
        c.load([dict(chain, protection="edge") for chain in chains])
        time.sleep(3)
        c.record()
        busiest = Counter(
            hop["node"] for s in c.state.values() for hop in s["grants"][0]["hops"] if "node" in hop
        ).most_common(4)
        for number, (node, _) in enumerate(busiest, 1):
            c.repairs(now() if CONTROL else c.fail([node]), [] if CONTROL else [node], least=6)
            untouched = [
                s
                for s in c.before.values()
                if s["state"] == "running"
                and len(s["grants"]) == 1
                and not s.get("protection_missing")
                and not any(node in c.parts(grant) for grant in s["grants"] + s.get("fallbacks", []))
            ]
            moved = [
                s
                for s in untouched
                if s["grants"][0]["id"] not in [grant["id"] for grant in c.state[s["id"]]["grants"]]
            ]
            bare = [s for s in untouched if c.state[s["id"]].get("protection_missing")]
            if moved:
                break
        return (
            bool(moved),
            (
                f"6 s after step {number}, of {len(untouched)} untouched chains {len(moved)} have another grant, and"
                f" {len(bare)} lack their protection"
            ),
        )


main(test)
