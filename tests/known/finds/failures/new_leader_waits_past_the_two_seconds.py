"""The cable of a chain's node is cut while the only other node is `unreachable`, so the chain waits for that. The
leader dies 1.45 s later. The new leader begins a further wait, and the chain is revoked more than 2 s after the
failure. With --control the leader dies after 0.7 s."""
import time

from lib import CONTROL, main, nodes_of
from lib_faults import Site, simulated, site


def outage():
    with Site(site([f"{n}~sw-1" for n in ["cam-1", "plc-1", "edge-1", "edge-2"]])) as c:
        used = nodes_of(c.run(simulated("inspect")))[0]
        c.agent("edge-2" if used == "edge-1" else "edge-1").tell({"op": "cut"})
        time.sleep(3)
        leader = c.leader()
        c.watch((leader + 1) % 3)
        c.fault("silence", links=[used + "~sw-1"])
        began = time.monotonic()
        time.sleep(0.7 if CONTROL else 1.45)
        c.controllers[leader].kill()
        time.sleep(2.5)
        return round(
            min([t for t, s in c.events if t > began and s["state"] in ("revoked", "running")] or [time.monotonic()])
            - began,
            2,
        )


def test():
    times = [outage() for _ in range(5)]
    return sum(t > 2 for t in times) >= 2, f"in five clusters it was displaced for {times} s"


main(test)
