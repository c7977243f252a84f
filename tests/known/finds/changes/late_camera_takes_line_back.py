"""A changeover gives chains a and b new models while b's camera is off, and is then corrected for b. Chain a delivers
good results with its new model for 65 s more. Then b's camera starts and its model fails, and a is taken back to its
old model. With --control the changeover is not corrected, and the late failure is only reported."""
import time

from lib import CONTROL, Cluster, cell, line, main, need, now, within


def test():
    with Cluster(cell(edges=1)) as c:
        c.models(["v1", "v2", "bad"], ["edge-1"])
        _, plc = c.ends("a", 1)
        camera, _ = c.ends("b", 2)
        c.run(line("a", "v1", 1))
        c.run(line("b", "v1", 2))
        camera.mood(skip=1)
        time.sleep(0.5)
        if not CONTROL:
            c.reaches(c.made(c.changeover(line("a", "v2", 1), line("b", "v2", 2))), "trial")
            need(within(5, lambda: c.get("a")["state"] == "running"), "a does not run")
        number = c.made(c.changeover(line("a", "v2", 1), line("b", "bad", 2)))
        c.reaches(number, "trial")
        since = now()
        time.sleep(65)
        good = need(plc.heard(since).get("v2"), "no results")
        camera.mood()
        time.sleep(3)
        since = now()
        time.sleep(1)
        state = c.change(number)["state"]
        return (
            state != "trial",
            (
                f"after {good} good results of v2 in 65 s and b's failure, the change is {state}, and a's PLC hears"
                f" {plc.heard(since)}"
            ),
        )


main(test)
