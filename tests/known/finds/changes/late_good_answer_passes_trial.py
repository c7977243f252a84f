"""A timed change switches while the controllers are down. Its model fails 15 frames, answers one, and fails all the
rest. When the controllers are back the change is committed, though three bad answers before the first good one fail a
trial. With --control the controllers stay up."""
import time

from lib import CONTROL, Cluster, brief, cell, iso, line, main, need, within


def test():
    with Cluster(cell(edges=1)) as c:
        model = c.models(["v1", "v2"], ["edge-1"])["edge-1", "v2"]
        c.ends("weld")
        c.run(line("weld", "v1"))
        model.mood(fail=1)
        at = time.time() + 3
        c.reaches(number := c.made(c.changeover(line("weld", "v2"), at=iso(at))), "armed")
        time.sleep(at - 0.5 - time.time())
        down = [] if CONTROL else c.controllers
        [one.kill() for one in down]
        time.sleep(2)
        model.mood()
        within(1, lambda: any(r["did"] == "send" for r in model.records()))
        model.mood(fail=1)
        time.sleep(1)
        [one.start() for one in down]
        state = c.reaches(number, "committed", "aborted", seconds=20)["state"]
        time.sleep(2)
        answers = "".join("+" if r["did"] == "send" else "-" for r in model.records())
        need(answers.startswith("---"), answers)
        return (
            state == "committed",
            f"the model's answers were {answers}; the change is {state}; {brief(c.get('weld'))}",
        )


main(test)
