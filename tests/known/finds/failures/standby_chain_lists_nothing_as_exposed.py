"""A chain with `standby` is said to survive the loss of any one node or link, apart from those that its status lists as
`exposed`. Its status has no such list, both grants pass the camera's host, and the death of that one server revokes it.
With --control the chain also asks for `protection`, and then the list is there."""
import time

from lib import CONTROL, main
from lib_faults import Site, simulated, site


def test():
    cables = [f"{n}~ps-1" for n in ["cam-1", "plc-1", "edge-1", "edge-2", "edge-3"]]
    with Site(site(cables, {"cam-1": ["edge-1"]})) as c:
        c.run(
            simulated("inspect", standby=True, on=["edge-2", "edge-3"], **({"protection": "full"} if CONTROL else {}))
        )
        time.sleep(2)
        status = c.get("inspect")
        c.agent("edge-1").kill()
        time.sleep(2.5)
        state, said = c.get("inspect")["state"], {
            k: status.get(k) for k in ("exposed", "standby_missing", "protection_missing")
        }
        is_told = (
            "edge-1" in status.get("exposed", {}).get("nodes", [])
            or said["standby_missing"]
            or said["protection_missing"]
        )
        return (
            state != "running" and not is_told,
            f"its status had {said}; after the death of edge-1 alone it is {state}",
        )


main(test)
