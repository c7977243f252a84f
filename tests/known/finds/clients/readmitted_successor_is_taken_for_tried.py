"""On a stopped line `apply --prune` adds a successor with `readmit`, another camera and a broken model, and keeps the
old chain. The successor's node fails and returns. The same `apply` then prunes the old chain and exits with 0, though
no frame has come yet. With --control no node fails."""
from lib import CONTROL, Cluster, LINE, PRUNE, cell, line, main, need, within


def test():
    with Cluster(cell(2)) as c:
        c.models(["v1", "bad"], ["edge-1", "edge-2"])
        c.ends("old"), c.start("source", "cam-2", "new", skip=1), c.start("sink", "plc-1", "new")
        c.run(line("old", on=["edge-1"], **LINE))
        command = (
            "apply",
            "-f",
            c.file(line("new", "bad", on=["edge-2"], source="cam-2", readmit=True, **LINE)),
            *PRUNE,
            "--timeout",
            "3s",
        )
        c.cli(*command)
        need(c.get("old")["state"] == c.get("new")["state"] == "running", "the first run has not kept the old chain")
        if not CONTROL:
            c.agent("edge-2").pause()
            need(within(5, lambda: c.get("new")["state"] == "revoked"), "the successor is not revoked")
            c.agent("edge-2").resume()
            need(within(15, lambda: c.get("new")["state"] == "running"), "the successor does not return")
        done = c.cli(*command)
        old, new = c.get("old"), c.get("new")
        return (
            old["state"] == "retired",
            (
                f"the second apply exits with {done.returncode}; old is {old['state']}, and new has untested"
                f" {new.get('untested')}"
            ),
        )


main(test)
