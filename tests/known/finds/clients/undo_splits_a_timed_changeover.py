"""A timed changeover is to replace `old` by `new`, whose model is broken. `old` is retired by mistake, and put back
with the undo file. Its timed retire is set again as a change of its own. At the time `new` fails, but `old` does not
come back: the line has no working chain. With --control the mistake and its undo are left out."""
import time

from lib import CONTROL, Cluster, LINE, PRUNE, cell, iso, line, main, need, stopped_line


def test():
    with Cluster(cell(1), "--agents", "1") as c:
        stopped_line(c)[0].mood()
        at, undo = time.time() + 10, c.tmp + "/back.json"
        need(
            c.cli("apply", "-f", c.file(line("new", "bad", **LINE)), *PRUNE, "--at", iso(at)).returncode == 0,
            "the changeover is not set",
        )
        if not CONTROL and c.cli("apply", "-f", c.file({"op": "retire", "id": "old"}), "--undo", undo).returncode == 0:
            back = c.cli("apply", "-f", undo)
            need(back.returncode == 0 and c.get("old")["state"] == "running", back.stdout + back.stderr)
        parts = [part["chains"] for one in c.call("GET", "/v1/changeovers")[1]["changeovers"] for part in one["parts"]]
        time.sleep(at + 4 - time.time())
        states = {name: c.get(name)["state"] for name in ("old", "new")}
        return states["old"] != "running", f"before the time the changes were {parts}; after it the chains are {states}"


main(test)
