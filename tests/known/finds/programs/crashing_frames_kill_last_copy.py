"""A model runs on two nodes, and four chains share the first. One camera's frames crash it. That chain is placed on the
last copy, which the others are about to need, and crashes that too, so all four are revoked. In the control the others
run on the second node already, and are not harmed."""
import sys
import time

from lib import CONTROL, Cluster, cell, main
from lib_sick import OTHERS, begin


def test():
    with Cluster(cell(2)) as c:
        begin(c, 2, 1000 if "--hang" in sys.argv else "crash", "edge-2" if CONTROL else "edge-1")
        time.sleep(5)
        states = {name: c.get(name)["state"] for name in ["odd"] + OTHERS}
        return (
            any(states[name] == "revoked" for name in OTHERS),
            f"{sum(p.poll() is not None for p in c.children)} of 2 processes have died; {states}",
        )


main(test)
