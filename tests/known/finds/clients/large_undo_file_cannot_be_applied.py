"""`apply --undo` gives 8,200 chains another recipe of 4 kB, exits with 0 and says that the undo file puts things back.
That file is one JSON document of over 64 MiB, so `apply` refuses to read it.
With --control the recipes have 2 kB."""
import os

from lib import CONTROL, Cluster, cell, main, need


def test():
    with Cluster(
        cell(1, mbps=100000, jitter=50, cycle=1000000), "--agents", "1", "--traffic", "0", "--controllers", "1"
    ) as c:

        def specs(letter):
            return c.file(
                [
                    {
                        "id": f"c{i}",
                        "source": "cam-1",
                        "sink": "plc-1",
                        "deadline_us": 200000,
                        "bytes": 100,
                        "params": {"table": letter * (2000 if CONTROL else 4000)},
                    }
                    for i in range(8200)
                ]
            )

        undo = c.tmp + "/back.json"
        for done in c.cli("apply", "-f", specs("a")), c.cli("apply", "-f", specs("b"), "--undo", undo):
            if done.returncode != 0:
                need(done.returncode == 2 and c.get("c0")["spec"]["params"]["table"][0] == "a", done.stderr)
                return False, "the change is refused beforehand: " + done.stderr
        back = c.cli("apply", "-f", undo)
        return (
            back.returncode != 0,
            (
                f"the undo file has {os.path.getsize(undo)} bytes; applying it exits with {back.returncode}."
                f" {back.stderr.replace(c.tmp, '')[-100:]}"
            ),
        )


main(test)
