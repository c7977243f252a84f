"""A timed changeover is to replace `old` by `new`. It is corrected, with the same --at and --prune, to the files that
run now. The controllers accept that, retire `new` and end the changeover. But `apply` says that both changes were
refused, and exits with 3. With --control the correction also gives `old` another priority."""
import json
import time

from lib import CONTROL, Cluster, LINE, PRUNE, cell, iso, line, main, need, outcomes


def test():
    with Cluster(cell(1), "--agents", "1") as c:
        c.run(line("old", None, **LINE))
        at = iso(time.time() + 600)
        need(
            c.cli("apply", "-f", c.file(line("new", None, **LINE)), *PRUNE, "--at", at).returncode == 0,
            "the changeover is not set",
        )
        done = c.cli(
            "apply",
            "-f",
            c.file(line("old", None, **LINE, **({"priority": 7} if CONTROL else {}))),
            *PRUNE,
            "--at",
            at,
            "-o",
            "json",
        )
        left, new = len(c.call("GET", "/v1/changeovers")[1]["changeovers"]), c.get("new")["state"]
        return (
            done.returncode == 3 and new == "retired",
            (
                f"apply exits with {done.returncode} and says {outcomes(json.loads(done.stdout))}; new is {new}, and"
                f" the changeovers still set are {left}"
            ),
        )


main(test)
