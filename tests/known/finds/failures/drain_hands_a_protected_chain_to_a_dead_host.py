"""A drain moves the PLC of a fully protected chain to its other host, which dies some milliseconds before the handover.
The status does not list that host as `exposed` and says `gap_us` 0, yet the old grant is given up, and the chain is
revoked. With --control that host dies 0.1 s earlier."""
import time

from lib import CONTROL, main, need
from lib_faults import Site, simulated, site


def attempt(lead):
    cables = [f"{n}~ps-1" for n in ["cam-1", "plc-1"] + [f"edge-{i}" for i in range(1, 5)]]
    with Site(site(cables, {"plc-1": ["edge-1", "edge-2"]})) as c:
        status = c.run(simulated("inspect", protection="full", on=["edge-3", "edge-4"], deadline_us=200000))
        need("edge-1" in status["exposed"]["nodes"], "edge-1 is not the host")
        time.sleep(1.5)
        c.spawn("drain", "edge-1")
        end = time.monotonic() + 5
        while len(c.get("inspect")["grants"]) < 2 and time.monotonic() < end:
            time.sleep(0.002)
        time.sleep(0.2 - lead)  # the handover comes a deadline after the new grant
        c.agent("edge-2").kill()
        status = c.get("inspect")
        time.sleep(2.5)
        counts = c.counts("inspect")
        is_told = "edge-2" in status.get("exposed", {}).get("nodes", []) or status.get("protection_missing")
        return {
            "listed": bool(is_told),
            "gap_us": status.get("gap_us"),
            "then": c.get("inspect")["state"],
            "lost": counts["cycles"] - counts["on_time"],
        }


def test():
    seen = [attempt(lead + 0.1 * CONTROL) for lead in (0.003, 0.007, 0.011, 0.015, 0.02, 0.025)]
    return any(not one["listed"] and one["then"] != "running" for one in seen), f"in six clusters: {seen}"


main(test)
