"""`apply --undo` of 150 chains is cut short while it waits. The same command then refuses its own draft, with exit code
2. If the draft is moved away as the message says, the next run overwrites the undo file, and the old specs of all 150
are lost. With --control there are 50 chains, whose undo is shorter than 64 KiB."""
import os
import time

from lib import CONTROL, Cluster, LINE, PRUNE, cell, line, main, need, stopped_line, within


def test():
    with Cluster(cell(2), "--agents", "1", "--traffic", "0") as c:
        camera, _ = stopped_line(c)
        count, undo = 50 if CONTROL else 150, c.tmp + "/back.json"

        def specs(priority):
            return [line(f"c{i}", None, wcet_us=500, priority=priority, **LINE) for i in range(count)]

        need(c.cli("apply", "-f", c.file(specs(3))).returncode == 0, "the chains do not run")
        command = (
            "apply",
            "-f",
            c.file(specs(7) + [line("new", "v2", **LINE)]),
            *PRUNE,
            "--undo",
            undo,
            "--timeout",
            "20s",
        )
        first = c.spawn(*command)
        need(within(10, lambda: c.get("new").get("state") == "running"), "the new chain does not start")
        time.sleep(1)
        first.terminate()
        first.wait()
        camera.mood()
        second = c.cli(*command)
        if second.returncode == 2:
            os.rename(undo + ".draft", c.tmp + "/aside")
            need(c.cli(*command).returncode == 0, "the third run fails")
        back = c.cli("apply", "-f", undo, "--timeout", "20s")
        left = sum(s["spec"].get("priority") == 7 for s in c.call("GET", "/v1/chains")[1]["chains"])
        return (
            second.returncode != 0 or left > 0,
            (
                f"the second run exits with {second.returncode}: {second.stderr.replace(c.tmp, '')[-130:]} -- in the"
                f" end the undo exits with {back.returncode}, and leaves {left} of {count} chains on their new specs"
            ),
        )


main(test)
