"""`apply --atomic --interrupt --prune --undo` replaces an attached chain by another in its room, and is committed.
Its undo file is then refused with no_room, though nothing else has changed: the put of the old chain may not interrupt.
With --control the node has room for both chains."""
import time

from lib import CONTROL, Cluster, LINE, PRUNE, cell, line, main, need, stopped_line


def test():
    with Cluster(cell(1, lanes=2 if CONTROL else 1), "--agents", "1") as c:
        stopped_line(c, wcet_us=60000)[0].mood()
        undo = c.tmp + "/back.json"
        done = c.cli(
            "apply",
            "-f",
            c.file(line("new", "v2", wcet_us=60000, **LINE)),
            *PRUNE,
            "--atomic",
            "--interrupt",
            "--undo",
            undo,
            "--timeout",
            "20s",
        )
        need(done.returncode == 0, done.stdout + done.stderr)
        time.sleep(1)
        back = c.cli("apply", "-f", undo, "--timeout", "20s")
        states = {name: c.get(name)["state"] for name in ("old", "new")}
        return (
            states != {"old": "running", "new": "retired"},
            f"the undo exits with {back.returncode}, and the chains are {states}. {back.stderr[:230]}",
        )


main(test)
