"""A change of the plant gives a passive switch an agent, which has not been started. A put right afterwards is granted
across it. In the control the switch is a new node instead, and the put is refused."""
import json
import time

from lib import CONTROL, Cluster, brief, cell, hosted_cell, line, main, need


def test(root):
    c = Cluster(root).up(hosted_cell(2), "--agents", 2)
    layout = json.loads(json.dumps(cell(2)).replace("sw-1", "sw-9" if CONTROL else "sw-1"))
    need(c.cli("plant", "-f", c.file(layout)).returncode == 0, "plant")
    status, body = c.call("PUT", "/v1/chains/a", line("a", None))
    time.sleep(5)
    later = brief(c.chain("a")) if status == 200 else body.get("reason")
    return status == 200, f"the put gets {status}; 5 s later: {later}"


main(test)
