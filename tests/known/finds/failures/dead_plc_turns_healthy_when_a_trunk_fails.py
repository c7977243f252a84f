"""A hosted PLC answers neither of its hosts, and has `failed`. Then the trunk to the farther host is cut. The PLC is
now called `healthy` and leaves the list of what needs attention, though the host beside it still gets no answer. With
--control the trunk is not cut."""
import time

from lib import CONTROL, main, need, within
from lib_faults import Site, simulated, site


def test():
    hosts = ["edge-1", "edge-3"]
    cables = ["ps-1~ps-2", "cam-1~ps-1", "plc-1~ps-1", "edge-1~ps-1", "edge-2~ps-1", "edge-3~ps-2", "edge-4~ps-2"]
    with Site(site(cables, {"cam-1": hosts, "plc-1": hosts})) as c:
        c.run(simulated("inspect"))
        time.sleep(2.5)
        c.fault("silence", nodes=["plc-1"])
        need(within(5, lambda: c.condition("plc-1") == "failed"), "the PLC does not fail")
        if not CONTROL:
            c.fault("silence", links=["ps-1~ps-2"])
        time.sleep(4)
        return (
            c.condition("plc-1") == "healthy",
            f"the dead PLC is {c.condition('plc-1')}; the parts that are not healthy: {c.unwell()}",
        )


main(test)
