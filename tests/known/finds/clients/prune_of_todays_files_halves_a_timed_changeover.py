"""A timed changeover is to replace `old` by `new`. Before its time, the files that run now are applied again with
--prune. That retires the waiting `new`, but leaves the timed retire of `old`, which the files name. At the time the
line has no chain. With --control the present files are applied again without --prune."""
import json
import time

from lib import CONTROL, Cluster, LINE, PRUNE, cell, iso, line, main, need, outcomes


def test():
    with Cluster(cell(1), "--agents", "1") as c:
        today, tomorrow = c.file(line("old", None, **LINE)), c.file(line("new", None, **LINE))
        need(c.cli("apply", "-f", today, *PRUNE).returncode == 0, "today's files")
        at = time.time() + 5
        need(c.cli("apply", "-f", tomorrow, *PRUNE, "--at", iso(at)).returncode == 0, "tomorrow's files")
        change = c.get("old")["next"]["change_id"]
        again = c.cli("apply", "-f", today, *([] if CONTROL else PRUNE), "-o", "json")
        time.sleep(at + 2 - time.time())
        states = {name: c.get(name)["state"] for name in ("old", "new")}
        change = c.call("GET", f"/v1/changes/{change}")[1]
        return (
            "running" not in states.values(),
            (
                f"the repeated apply exits with {again.returncode} and says"
                f" {outcomes(json.loads(again.stdout or '{}'))}; after the time the change of {change['chains']} is"
                f" {change['state']}, and the chains are {states}"
            ),
        )


main(test)
