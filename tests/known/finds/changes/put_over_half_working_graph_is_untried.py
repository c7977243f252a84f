"""A graph's PLC gets good results, but its display's stage has failed from the start. A put that mends the display,
with a model that loads for 3 s, is committed at once with no trial. It stops the old spec, so the PLC hears nothing
until that has loaded. With --control the display's stage begins to fail only after its first frames."""
import time

from lib import CONTROL, Cluster, brief, cell, main, need, within


def test():
    with Cluster(cell(edges=1)) as c:
        models = c.models(["judge", "draw", "draw2"], ["edge-1"])
        _, plc = c.ends("g")
        c.start("sink", "plc-2", "g")

        def stage(name, program, **more):
            return {"name": name, "from": ["cam-1"], "program": program, "wcet_us": 10000, "out_bytes": 1000, **more}

        def graph(*drawing, **more):
            return {
                "id": "g",
                "attached": True,
                "source": "cam-1",
                "bytes": 2000,
                "deadline_us": 200000,
                "stages": [stage("j", "judge"), stage("d", *drawing, **more)],
                "sinks": [{"node": "plc-1", "from": "j"}, {"node": "plc-2", "from": "d"}],
            }

        if CONTROL:
            c.run(graph("draw"))
        models["edge-1", "draw"].mood(fail=1)
        c.run(graph("draw"), "")
        need(within(10, lambda: plc.good() > 40), "the PLC gets no results")
        print("before the put:", brief(c.get("g")), "; counts:", c.counts("g"))
        first = c.change(c.made(c.put(graph("draw2", startup_us=3_000_000))))["state"]
        need(within(15, lambda: c.get("g")["state"] == "running"), brief(c.get("g")))
        time.sleep(1)
        releases = [r["i"] for r in plc.records() if not r["cause"]]
        gap = max(y - x for x, y in zip(releases, releases[1:])) / 1e6
        return (
            first == "committed" or gap > 1,
            (
                f"right after the put its change was {first}; the longest time between two results at the PLC was"
                f" {gap:.1f} s"
            ),
        )


main(test)
