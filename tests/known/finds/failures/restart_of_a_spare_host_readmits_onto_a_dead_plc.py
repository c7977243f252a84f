"""A hosted PLC's cable is cut, so it has `failed`, and its chain with `readmit` is revoked. Then the agent of its spare
host restarts. Before that agent has had any answer, the PLC is called healthy, and the chain gets a grant to the dead
PLC. With --control the agent does not restart."""
import time

from lib import CONTROL, main, need, within
from lib_faults import Site, simulated, site


def test():
    hosts = ["edge-1", "edge-2"]
    cables = [f"{n}~ps-1" for n in ["cam-1", "plc-1", "edge-3"] + hosts]
    with Site(site(cables, {"cam-1": hosts, "plc-1": hosts}, cycle=50000, slot=500, jitter=8000)) as c:
        c.watch()
        c.run(simulated("inspect", readmit=True, on=hosts))
        time.sleep(2.5)
        if not CONTROL:
            c.agent("edge-2").kill()
        time.sleep(2)
        c.fault("silence", links=["plc-1~ps-1"])
        need(
            within(5, lambda: c.get("inspect")["state"] == "revoked" and c.condition("plc-1") == "failed"),
            "it is not revoked",
        )
        time.sleep(1)
        began = time.monotonic()
        if not CONTROL:
            # The new process learns of the cut before any controller can serve it.
            for controller in c.controllers:
                controller.pause()
            c.agent("edge-2").start()
            c.fault("silence", links=["plc-1~ps-1"])
            for controller in c.controllers:
                controller.resume()
        time.sleep(4)
        states = list(dict.fromkeys(s["state"] for t, s in c.events if t > began))
        return (
            bool({"admitted", "running"} & set(states)),
            f"with its PLC still cut off the chain said {states}; the PLC is {c.condition('plc-1')}",
        )


main(test)
