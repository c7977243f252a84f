"""`apply --atomic --prune` waits on a stopped line. A colleague replaces its change by one that keeps the old chain.
When the line starts, the first command says that the old chain is retired and exits with 0. Its change is aborted, and
the chain runs. With --control nobody replaces the change."""
import time

from lib import CONTROL, Cluster, LINE, PRUNE, cell, ended, line, main, need, outcomes, stopped_line, within


def test():
    with Cluster(cell(1), "--agents", "1") as c:
        camera, _ = stopped_line(c)
        new = line("new", "v2", **LINE)
        apply = c.spawn("apply", "-f", c.file(new), *PRUNE, "--atomic", "--timeout", "20s", "-o", "json")
        need(within(5, lambda: c.get("old")["state"] == "retired"), "the change does not switch")
        change = c.get("new")["change_id"]
        if not CONTROL:
            other = c.cli("apply", "-f", c.file([new, line("old", **LINE)]), "--atomic", "--no-wait")
            need(other.returncode == 0, other.stderr)
        time.sleep(1)
        camera.mood()
        code, report = ended(apply)
        old, state = c.get("old")["state"], c.call("GET", f"/v1/changes/{change}")[1]["state"]
        return (
            code == 0 and old != "retired",
            f"apply exits with {code} and says {outcomes(report)}; its change is {state}, and old is {old}",
        )


main(test)
