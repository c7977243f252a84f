"""`apply --prune` replaces two chains. One successor has answered its frame, and is revoked while the command waits for
the other. The command still prunes both old chains, says that the revoked one is running, and exits with 0: its PLC has
no chain. With --control no node fails."""
import time

from lib import CONTROL, Cluster, LINE, PRUNE, cell, ended, line, main, need, outcomes, within


def test():
    with Cluster(cell(2, lanes=2)) as c:
        c.models(["v1", "v2"], ["edge-1", "edge-2"])
        c.ends("a-old"), c.ends("a-new"), c.ends("b-old", 2)
        camera, _ = c.ends("b-new", 2, skip=1)
        c.run(line("a-old", on=["edge-1"], **LINE))
        c.run(line("b-old", n=2, on=["edge-1"], **LINE))
        specs = [line("a-new", "v2", on=["edge-2"], **LINE), line("b-new", "v2", 2, on=["edge-1"], **LINE)]
        apply = c.spawn("apply", "-f", c.file(specs), *PRUNE, "--timeout", "20s", "-o", "json")
        need(
            within(5, lambda: (s := c.get("a-new")).get("state") == "running" and "untested" not in s),
            "a-new does not run",
        )
        time.sleep(1)
        if not CONTROL:
            c.agent("edge-2").kill()
            need(within(5, lambda: c.get("a-new")["state"] == "revoked"), "a-new is not revoked")
        time.sleep(2)
        camera.mood()
        code, report = ended(apply)
        old, new = c.get("a-old")["state"], c.get("a-new")["state"]
        return (
            new == "revoked" and (old == "retired" or code == 0),
            f"apply exits with {code} and says {outcomes(report)}; a-old is {old}, a-new is {new}",
        )


main(test)
