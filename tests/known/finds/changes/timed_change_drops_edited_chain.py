"""An open changeover has edited chain a's deadline. A timed changeover asks for that same spec of a, and a new model
for b. Chain a is left out of it, so the edit is undone at the time: the timed change is committed with b changed and a
not. With --control the open changeover gives a another deadline than the timed one."""
import time

from lib import CONTROL, Cluster, cell, iso, line, main, model_of


def test():
    with Cluster(cell(edges=1)) as c:
        c.models(["v1", "v2", "v3"], ["edge-1"])
        c.ends("a", 1)
        camera, _ = c.ends("b", 2)
        c.run(line("a", "v1", 1))
        c.run(line("b", "v1", 2))
        camera.mood(skip=1)
        time.sleep(0.5)
        wanted = line("a", "v1", 1, deadline_us=300000, priority=9)
        c.reaches(
            c.made(c.changeover({**wanted, "deadline_us": 250000} if CONTROL else wanted, line("b", "v2", 2))), "trial"
        )
        at = time.time() + 4
        answer = c.changeover(wanted, line("b", "v3", 2), at=iso(at))
        if answer[0] == 409:
            return False, "the timed changeover is refused: " + answer[1]["reason"]
        number = c.made(answer)
        time.sleep(at + 1 - time.time())
        camera.mood()
        c.reaches(number, "committed")
        a, b = c.get("a"), c.get("b")
        return (
            a["spec"]["deadline_us"] != 300000,
            (
                f"the timed change is committed; b has {model_of(b)}; a has deadline_us {a['spec']['deadline_us']} and"
                f" priority {a['spec'].get('priority', 5)}, where it asked for 300000 and 9"
            ),
        )


main(test)
