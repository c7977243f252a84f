"""An atomic changeover drops one chain's standby and gives another chain a new model. The standby's room is freed
before the commit, and a newcomer takes it. After the abort the chain has its old spec but no standby, and one failure
revokes it. With --control the changeover leaves the standby alone. With --fallback the same is done with
`protection`."""
import sys
import time

from lib import CONTROL, Cluster, brief, cell, line, main, need, nodes_of


def test():
    kind = {"protection": "edge"} if "--fallback" in sys.argv else {"standby": True}
    with Cluster(cell(edges=3)) as c:
        c.models(["v1", "v2"], ["edge-3"])
        camera, _ = c.ends("weld", 2)
        c.run(line("weld", "v1", 2))
        plain = line("guard", None, wcet_us=60000, on=["edge-1", "edge-2"], deadline_us=400000, priority=9)
        c.run({**plain, **kind})
        camera.mood(skip=1)
        time.sleep(0.5)
        number = c.made(
            c.changeover({**plain, **kind, "labels": {"a": "b"}} if CONTROL else plain, line("weld", "v2", 2))
        )
        c.reaches(number, "trial")
        time.sleep(1.5)
        code, answer = c.put(
            line("newcomer", None, wcet_us=60000, on=["edge-1", "edge-2"], deadline_us=400000, priority=0)
        )
        print(
            "the newcomer:",
            code,
            answer.get("reason", answer.get("state")),
            "; the change is",
            c.change(number)["state"],
        )
        c.cancel(number)
        c.reaches(number, "aborted")
        time.sleep(3)
        back = c.get("guard")
        need(all(back["spec"].get(k) == v for k, v in kind.items()), "the old spec is not back")
        print("after the abort:", brief(back))
        c.agent(nodes_of(back)[0]).kill()
        time.sleep(3)
        end = c.get("guard")
        lacks = back.get("standby_missing") or back.get("protection_missing")
        return (
            bool(lacks) or end["state"] != "running",
            f"the newcomer got {code}; after the abort {brief(back)}; after one failure it is {end['state']}",
        )


main(test)
