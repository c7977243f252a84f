"""A changeover moves chain b to edge-2 while b's camera is off, and gives a a model that works. A minute later edge-2
fails. Chain b is given its untried spec for good and is revoked, though its old grant on edge-1 is healthy, and
`cancel` then says `aborted` without bringing it back. With --control edge-2 fails after 5 s."""
import time

from lib import CONTROL, Cluster, brief, cell, line, main


def test():
    with Cluster(cell(edges=2)) as c:
        c.models(["v1", "v2"], ["edge-1"])
        c.models(["v3"], ["edge-2"])
        c.ends("a", 1)
        camera, plc = c.ends("b", 2)
        c.run(line("a", "v1", 1))
        c.run(line("b", "v1", 2))
        camera.mood(skip=1)
        time.sleep(0.5)
        c.reaches(number := c.made(c.changeover(line("a", "v2", 1), line("b", "v3", 2))), "trial")
        time.sleep(5 if CONTROL else 63)
        c.agent("edge-2").kill()
        time.sleep(3)
        print("after the failure:", brief(c.get("b")), "; the change is", c.change(number)["state"])
        code, answer = c.cancel(number)
        camera.mood()
        time.sleep(3)
        b = c.get("b")
        return (
            b["state"] != "running",
            (
                f"cancel got {code} {answer.get('reason')}, and the change is {c.change(number)['state']};"
                f" {brief(c.get('a'))}; {brief(b)}"
            ),
        )


main(test)
