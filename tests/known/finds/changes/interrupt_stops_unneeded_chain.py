"""A changeover with `interrupt` needs the room of chain a only. On another node it replaces chain `old` by `new`, whose
model loads for 5 s and fits beside it. `old` is stopped at once all the same, and its PLC hears nothing until `new` has
loaded. With --control chain a fits without an interruption."""
import time

from lib import CONTROL, Cluster, cell, line, main


def test():
    with Cluster(cell(edges=2)) as c:
        c.models(["v1", "v2", "v3"], ["edge-1", "edge-2"])
        c.ends("a", 1)
        plcs = [c.ends(name, 2)[1] for name in ("old", "new")]

        def a(model, phase):
            return line("a", model, 1, wcet_us=60000, on=["edge-1"], release_us=phase, deadline_us=120000)

        c.run(a("v1", 0))
        c.run(line("old", "v1", 2, on=["edge-2"]))
        new = line("new", "v3", 2, on=["edge-2"])
        new["stages"][0]["startup_us"] = 5_000_000
        time.sleep(1)
        answer = c.changeover(a("v2", 0 if CONTROL else 50000), "old", new, interrupt=True)
        marked = [one["id"] for one in answer[1].get("results", []) if one.get("interrupted")]
        c.reaches(c.made(answer), "committed", seconds=20)
        time.sleep(1)
        releases = sorted(r["i"] for plc in plcs for r in plc.records() if not r["cause"])
        gap = max(y - x for x, y in zip(releases, releases[1:])) / 1e6
        return (
            gap > 1,
            (
                f"the answer marks {marked} as interrupted; the longest time between two results at plc-2 was"
                f" {gap:.2f} s, at a period of 0.1 s"
            ),
        )


main(test)
