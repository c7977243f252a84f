"""`apply --prune` waits on a stopped line for its new chain's first frame. Somebody retires that new chain.
The waiting command then prunes the old chain too, says that the new one runs, and exits with 0: the line has no chain.
With --edit the new chain only gets another priority, with the same prune. With --control nobody touches it."""
import sys
import time

from lib import CONTROL, Cluster, LINE, PRUNE, cell, ended, line, main, need, outcomes, stopped_line, within


def test():
    with Cluster(cell(1), "--agents", "1") as c:
        stopped_line(c)
        apply = c.spawn("apply", "-f", c.file(line("new", "bad", **LINE)), *PRUNE, "--timeout", "8s", "-o", "json")
        need(within(5, lambda: c.get("new").get("state") == "running"), "the new chain does not start")
        time.sleep(1)
        need(apply.poll() is None and c.get("old")["state"] == "running", "apply does not wait")
        if not CONTROL:
            other = (
                c.cli("apply", "-f", c.file(line("new", "bad", priority=7, **LINE)))
                if "--edit" in sys.argv
                else c.cli("retire", "new")
            )
            need(other.returncode == 0, other.stderr)
        code, report = ended(apply)
        old, new = c.get("old"), c.get("new")
        return (
            old["state"] == "retired",
            (
                f"no frame has tried the new chain; apply exits with {code} and says {outcomes(report)}; old is"
                f" {old['state']}, new is {new['state']}"
            ),
        )


main(test)
