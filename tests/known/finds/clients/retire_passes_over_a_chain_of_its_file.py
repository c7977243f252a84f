"""A chain is revoked, and its failed node is taken out of the plant. `get --state revoked -o json` lists it. `retire
-f` of that list says "Done: no changes" and exits with 0, and the chain stays. With --control the node stays in the
plant."""
import json

from lib import CONTROL, Cluster, cell, line, main, need, within


def test():
    with Cluster(cell(2)) as c:
        c.run(line("weld", None, on=["edge-2"]))
        c.agent("edge-2").kill()
        need(within(5, lambda: c.get("weld")["state"] == "revoked"), "the chain is not revoked")
        need(
            CONTROL or within(5, lambda: c.cli("plant", "-f", c.file(cell(1))).returncode == 0), "the plant is refused"
        )
        done = c.cli("retire", "-f", c.file(json.loads(c.cli("get", "--state", "revoked", "-o", "json").stdout)))
        state = c.get("weld")["state"]
        return (
            done.returncode == 0 and state != "retired",
            f"retire exits with {done.returncode}: {done.stdout.splitlines()[-1]} weld is {state}",
        )


main(test)
