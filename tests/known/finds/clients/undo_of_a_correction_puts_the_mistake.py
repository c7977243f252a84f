"""On a stopped line a chain goes from v1 to a broken model with --undo. That open change is corrected to v2, again with
--undo. After the commit the undo file holds the broken model, whose change was aborted, and v1 is in no file. So the
undo cannot go back. With --control v2 is applied at once."""
import json
import time

from lib import CONTROL, Cluster, brief, cell, line, main, model_of, need, outcomes, within


def test():
    with Cluster(cell(1), "--agents", "1") as c:
        c.models(["v1", "v2", "bad"], ["edge-1"])
        camera, _ = c.ends("weld")
        c.run(line("weld"))
        need(within(5, lambda: "untested" not in c.get("weld")), "v1 gets no frame")
        camera.mood(skip=1)
        time.sleep(0.5)
        undo = c.tmp + "/back.json"
        for model in ["v2"] if CONTROL else ["bad", "v2"]:
            c.cli("apply", "-f", c.file(line("weld", model)), "--undo", undo, "--timeout", "2s")
        camera.mood()
        need(
            within(5, lambda: (s := c.get("weld"))["state"] == "running" and model_of(s) == "v2"), "v2 is not committed"
        )
        back = c.cli("apply", "-f", undo, "--timeout", "10s", "-o", "json")
        status = c.get("weld")
        return (
            model_of(status) != "v1",
            f"the undo exits with {back.returncode} and says {outcomes(json.loads(back.stdout))}; {brief(status)}",
        )


main(test)
