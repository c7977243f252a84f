"""A timed changeover is set, and then corrected for the same time, which gives it a new id.
`cancel --id` with the id that the first `apply` gave prints "Cancelled the changeover at" that time, and exits with 0.
At that time the changeover is made. With --control it is not corrected."""
import json
import time

from lib import CONTROL, Cluster, LINE, PRUNE, cell, iso, line, main


def test():
    with Cluster(cell(1), "--agents", "1") as c:
        c.run(line("old", None, **LINE))
        at = time.time() + 5

        def set_it(**more):
            return json.loads(
                c.cli(
                    "apply", "-f", c.file(line("new", None, **LINE, **more)), *PRUNE, "--at", iso(at), "-o", "json"
                ).stdout
            )["change_id"]

        first = set_it()
        second = first if CONTROL else set_it(priority=7)
        done = c.cli("cancel", "--id", str(first))
        time.sleep(at + 2 - time.time())
        states = {name: c.get(name)["state"] for name in ("old", "new")}
        names_it = f"change {second}" in (done.stdout + done.stderr).lower()
        return (
            done.returncode == 0 and states["old"] == "retired" and not names_it,
            (
                f"cancel exits with {done.returncode} and says: {done.stdout} {done.stderr} After that time the chains"
                f" are {states}"
            ),
        )


main(test)
