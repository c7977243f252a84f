"""A changeover with `interrupt` takes two chains from v1 to v2, and needs the room of only one. On a stopped line it is
corrected to a broken model, which fails its trial. One chain then runs v2 and the other v1, and both changes say
`aborted`. With --control the first changeover fits without an interruption."""
import time

from lib import CONTROL, Cluster, cell, line, main, model_of, need, now


def test():
    with Cluster(cell(edges=2)) as c:
        c.models(["v1", "v2", "bad3"], ["edge-1", "edge-2"])
        ends = [c.ends("a", 1), c.ends("b", 2)]

        def a(model, phase):
            return line("a", model, 1, wcet_us=60000, on=["edge-1"], release_us=phase, deadline_us=120000)

        def b(model):
            return line("b", model, 2, on=["edge-2"])

        phase = 0 if CONTROL else 50000
        c.run(a("v1", 0))
        c.run(b("v1"))
        for camera, _ in ends:
            camera.mood(skip=1)
        time.sleep(0.5)
        first = c.made(c.changeover(a("v2", phase), b("v2"), interrupt=True))
        need(bool(c.reaches(first, "trial").get("interrupts")) != CONTROL, c.change(first))
        time.sleep(1)
        code, answer = c.changeover(a("bad3", phase), b("bad3"))
        if code == 409:
            return False, "the correction is refused: " + answer["reason"]
        second = c.made((code, answer))
        c.reaches(second, "trial")
        for camera, _ in ends:
            camera.mood()
        time.sleep(4)
        since = now()
        time.sleep(1.5)
        heard = [plc.heard(since) for _, plc in ends]
        models = [model_of(c.get(name)) for name in "ab"]
        states = [c.change(number)["state"] for number in (first, second)]
        return (
            models[0] != models[1],
            (
                f"the two changes are {states}; the chains have {models}; their PLCs hear {heard}; needs attention:"
                f" {c.attention()}"
            ),
        )


main(test)
