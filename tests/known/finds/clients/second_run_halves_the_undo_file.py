"""`apply --atomic --prune --undo --no-wait` replaces a chain, and the same command is run again to wait while the model
loads. The second run changes nothing, yet rewrites the undo file without the retire of the new chain. After the undo
both run to the PLC. With --timeout a plain `apply --prune --undo` runs out on a stopped line and is repeated, with the
same end. --control runs it once."""
import sys

from lib import CONTROL, Cluster, LINE, PRUNE, cell, line, main, need, stopped_line


def test():
    with Cluster(cell(1), "--agents", "1") as c:
        camera, _ = stopped_line(c)
        undo, new, runs_out = c.tmp + "/back.json", line("new", "v2", **LINE), "--timeout" in sys.argv
        new["stages"][0]["startup_us"] = 0 if runs_out else 4_000_000
        command = ("apply", "-f", c.file(new), *PRUNE, "--undo", undo, *([] if runs_out else ["--atomic"]))
        if not CONTROL:
            c.cli(*command, *(["--timeout", "2s"] if runs_out else ["--no-wait"]))
        camera.mood()
        done = c.cli(*command, "--timeout", "20s")
        need(done.returncode == 0 and c.get("old")["state"] == "retired", done.stdout + done.stderr)
        back = c.cli("apply", "-f", undo, "--timeout", "20s")
        states = {name: c.get(name)["state"] for name in ("old", "new")}
        return (
            states != {"old": "running", "new": "retired"},
            f"the undo exits with {back.returncode}, and the chains are {states}",
        )


main(test)
