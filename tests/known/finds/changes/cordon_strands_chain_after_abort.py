"""A changeover takes the room of a simulated chain that it retires. Its node is cordoned during the trial, and the
change is aborted. The chain does not get its room back, and stays `displaced` with no end, neither repaired nor
revoked. With --control nothing is cordoned."""
from lib import CONTROL, Cluster, brief, cell, line, main, within


def test():
    with Cluster(cell(edges=1)) as c:
        c.models(["bad"], ["edge-1"])
        camera, _ = c.ends("new", 2, skip=1)
        c.run(line("old", None, wcet_us=60000, deadline_us=400000))
        swap = c.made(c.changeover("old", line("new", "bad", 2, wcet_us=60000, deadline_us=400000)))
        c.reaches(swap, "trial")
        if not CONTROL and c.maintain("cordon", "edge-1")[0] != 200:
            return False, "the cordon is refused"
        camera.mood()
        c.reaches(swap, "aborted")
        within(12, lambda: c.get("old")["state"] == "running")
        old = c.get("old")
        return (
            old["state"] != "running",
            (
                f"within 12 s of the abort, {brief(old)} {old.get('message', '')}; its counts are"
                f" {c.counts('old')['missed']}"
            ),
        )


main(test)
