"""A timed changeover gives chain a a model that dies with each frame and is restarted a second later, as the packaged
service does, and chain b a good one. The change is committed, though that model never answers, and a loses its old spec
and is revoked. With --control the same changeover is made at once, and is aborted."""
import sys
import time

from lib import CONTROL, Cluster, brief, cell, iso, line, main, need, now


def test():
    edges = ["edge-1", "edge-2"][: 2 if "--two-copies" in sys.argv else 1]
    with Cluster(cell(edges=len(edges))) as c:
        models = c.models(["v1", "v2", "crash"], edges)
        plcs = [c.ends(name, n)[1] for name, n in (("a", 1), ("b", 2))]
        c.run(line("a", "v1", 1))
        c.run(line("b", "v1", 2))
        copies = {edge: models[edge, "crash"] for edge in edges}
        for one in copies.values():
            one.mood(die=1)
        number = c.made(
            c.changeover(line("a", "crash", 1), line("b", "v2", 2), **({} if CONTROL else {"at": iso(time.time() + 3)}))
        )
        died, end = {}, time.monotonic() + 12
        while time.monotonic() < end:
            for edge, one in copies.items():
                if one.child.poll() is not None and time.monotonic() > died.setdefault(one, time.monotonic()) + 1:
                    copies[edge] = c.start("stage", edge, "crash", die=1)
            time.sleep(0.02)
        state, a = c.change(number)["state"], c.get("a")
        need(died, "the model got no frame")
        return (
            state == "committed" or a["state"] != "running",
            (
                f"the change is {state}; {brief(a)}; {brief(c.get('b'))}; in the last 2 s their PLCs heard"
                f" {[plc.heard(now() - 2000000) for plc in plcs]}"
            ),
        )


main(test)
