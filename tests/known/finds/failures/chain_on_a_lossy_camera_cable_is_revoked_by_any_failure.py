"""A hosted camera's cable loses 7% of its packets, so its chain says `degraded` and runs on. Then the server of its
stage dies. The chain may stay on a degraded link rather than be revoked, but it is revoked although another server is
idle. With --control the switch has an agent, so the same loss is put down to the link and not to a way."""
import time

from lib import CONTROL, main, need, nodes_of, within
from lib_faults import Site, simulated, site, told


def test():
    switch = "sw-1" if CONTROL else "ps-1"
    cables = [f"{n}~{switch}" for n in ["cam-1", "plc-1", "edge-1", "edge-2", "edge-3"]]
    with Site(site(cables, {} if CONTROL else {"cam-1": ["edge-1"], "plc-1": ["edge-1"]})) as c:
        used = nodes_of(c.run(simulated("inspect", on=["edge-2", "edge-3"])))[0]
        c.fault("impair", links=["cam-1~" + switch], loss=0.07)
        need(within(40, lambda: c.get("inspect").get("degraded")), "the loss is not noticed")
        time.sleep(4)
        counts, used = c.counts("inspect"), nodes_of(c.get("inspect"))[0]
        c.agent(used).kill()
        time.sleep(3)
        status = c.get("inspect")
        return (
            status["state"] != "running",
            (
                f"it had {counts['on_time']} of {counts['cycles']} cycles on time; 3 s after the death of {used} it is"
                f" {told(status)}"
            ),
        )


main(test)
