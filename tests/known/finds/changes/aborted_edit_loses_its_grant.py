"""A changeover on trial has given a chain a later deadline. The plant is changed so that its grant proves only that
one, which is accepted. After the abort the chain has no grant, and stays `displaced`. With --control the edit changes
only a label, and the change of the plant is refused."""
import time

from lib import CONTROL, Cluster, brief, cell, line, main


def test():
    p = cell(edges=3)
    with Cluster(p) as c:
        c.models(["v1", "v2"], ["edge-3"])
        camera, _ = c.ends("weld", 2)
        c.run(line("weld", "v1", 2))
        c.run(old := line("guard", None, on=["edge-1"], deadline_us=53000))
        new = {**old, "labels": {"a": "b"}} if CONTROL else {**old, "deadline_us": 200000}
        camera.mood(skip=1)
        time.sleep(0.5)
        c.reaches(number := c.made(c.changeover(new, line("weld", "v2", 2))), "trial")
        next(link for link in p["links"] if link["a"] == "plc-1")["delay_us"] = 3000
        code = c.call("PUT", "/v1/plant", p)[0]
        time.sleep(2)
        c.cancel(number)
        c.reaches(number, "aborted")
        time.sleep(8)
        guard = c.get("guard")
        return (
            guard["state"] != "running",
            f"the change of the plant got {code}; 8 s after the abort {brief(guard)} {guard.get('message', '')}",
        )


main(test)
