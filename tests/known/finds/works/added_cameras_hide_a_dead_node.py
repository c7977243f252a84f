#!/usr/bin/env python3
"""Cameras are added to a passive steelworks of 520 edge nodes, one call after another, each answered with 200.
Meanwhile one edge node fails. Its chains must run again or be revoked within 2 s. They go on saying `running` on the
dead node. The control adds only the first camera."""
import threading
import time

from lib import CONTROL, Cluster, SetUp, generate, later, main, option


def test():
    plant, chains = generate(
        "--seed", option("--seed", 9601), "--passive", "--edge-nodes", option("--edge-nodes", 520), "--chains", 3000
    )
    cells, stop, answers = [node for node in plant["nodes"] if node["id"].endswith("-sw")], threading.Event(), []

    def add_cameras():
        for cell in cells * 3:
            name = f"new-cam-{len(answers)}"
            plant["nodes"].append({"id": name, "kind": "device", "zone": cell["zone"]})
            plant["links"].append({"id": name + "-cable", "a": cell["id"], "b": name, "mbps": 1000})
            answers.append(c.call("PUT", "/v1/plant", plant)[0])
            if CONTROL or stop.is_set():
                break

    with Cluster(plant, agents=option("--agents", 3), traffic=0.05, planners=option("--planners", 0)) as c:
        c.load(chains)
        c.record()
        time.sleep(3)
        used = sorted({hop["node"] for s in c.state.values() for hop in s["grants"][0]["hops"] if "node" in hop})
        adding, times = later(add_cameras), []
        for node in used[:: len(used) // 4][:4]:
            time.sleep(1)
            times.append(max(c.repairs(c.fail([node]), [node], patience=10).values(), default=0))
        stop.set()
        adding.join()
        if 200 not in answers:
            raise SetUp(f"no change of the plant was made: {answers[:3]}")
        words = ", ".join("over 10" if t == float("inf") else f"{t:.1f}" for t in times)
        return (
            max(times) > 2,
            f"during {answers.count(200)} changes of the plant, the chains of four failed nodes were out for {words} s",
        )


main(test)
