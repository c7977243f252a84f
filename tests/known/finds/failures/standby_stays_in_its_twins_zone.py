"""A chain runs in the room east, with its standby in west. The server in west is off for 2 s, and the standby is put
into east too. It never goes back, and the status does not say so. When east fails 20 s later, the chain is displaced
and loses cycles. With --control the server in west is never off."""
import time

from lib import CONTROL, main, need, nodes_of, within
from lib_faults import Site, simulated, site


def test():
    zones = {"sw-1": "shop", "cam-1": "shop", "plc-1": "shop", "edge-1": "east", "edge-2": "east", "edge-3": "west"}
    with Site(site([f"{n}~sw-1" for n in zones if n != "sw-1"], zones=zones)) as c:

        def rooms(status):
            return sorted(zones[n] for n in nodes_of(status))

        need(rooms(c.run(simulated("inspect", standby=True))) == ["east", "west"], "it does not begin in both rooms")
        time.sleep(1)
        if not CONTROL:
            c.agent("edge-3").kill()
            time.sleep(2)
            c.agent("edge-3").start()
        need(within(10, lambda: not c.unwell()), "west does not come back")
        time.sleep(20)
        status, attention, before = c.get("inspect"), c.attention(), c.counts("inspect")
        like = c.put(simulated("like", standby=True), "?dry_run=true")[1]
        for node in ("edge-1", "edge-2"):
            c.agent(node).kill()
        time.sleep(2.5)
        after = c.counts("inspect")
        lost = (after["cycles"] - after["on_time"]) - (before["cycles"] - before["on_time"])
        return (
            rooms(status) == ["east", "east"],
            (
                f"after west had been well for 20 s its grants were in {rooms(status)}, and a new chain's in"
                f" {rooms(like)}; needing attention: {attention}; the loss of east then cost {lost} cycles"
            ),
        )


main(test)
