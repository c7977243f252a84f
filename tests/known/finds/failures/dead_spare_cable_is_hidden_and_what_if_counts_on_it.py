"""A hosted PLC has two cables, and the one that is not in use is cut. Its hosts' pings show that, and the planner
avoids it. But `status` says that the cluster is healthy, and `what-if` says that the chain would survive the loss of
the other cable. It is revoked. With --control the spare cable is not cut."""
import time

from lib import CONTROL, main
from lib_faults import Site, simulated, site


def test():
    hosts, both = ["edge-1", "edge-2"], {"plc-1~ps-1", "plc-1~ps-2"}
    cables = ["ps-1~ps-2", "cam-1~ps-1", "edge-1~ps-1", "edge-2~ps-2", "edge-3~ps-2"] + sorted(both)
    with Site(site(cables, {"cam-1": hosts, "plc-1": hosts})) as c:
        (used,) = both & c.parts_of(c.run(simulated("inspect"))["grants"][0])
        time.sleep(2.5)
        if not CONTROL:
            c.fault("silence", links=both - {used})
        time.sleep(3)
        attention, forecast = c.attention(), c.call("POST", "/v1/what-if", {"links": [used]})[1]
        c.fault("silence", links=[used])
        time.sleep(3)
        state = c.get("inspect")["state"]
        return (
            state == "revoked" and (not forecast["lost"] or not attention),
            (
                f"needing attention: {attention}; what-if {used} said re-placed {forecast['replaced']} and lost"
                f" {forecast['lost']}; after that cut the chain is {state}"
            ),
        )


main(test)
