"""Two servers with eight lanes each are on a passive switch, and a chain of priority 9 sends 5 MB pictures to one,
which dies. While it says `displaced`, a new chain of priority 0 is admitted on the other server's cable, and the first
is revoked for lack of that cable. With --control the new chain is put 2 s later."""
import time

from lib import CONTROL, main, nodes_of
from lib_faults import Site, simulated, site, told


def attempt():
    cables = [f"{n}~ps-1" for n in ["cam-1", "cam-2", "plc-1", "plc-2", "edge-1", "edge-2"]]
    pictures = dict(bytes=5000000, period_us=100000, deadline_us=80000)
    with Site(site(cables, lanes={"edge-1": 8, "edge-2": 8}, hyper=100000)) as c:
        used = nodes_of(c.run(simulated("important", priority=9, **pictures)))[0]
        time.sleep(2)
        c.agent(used).kill()
        end = time.monotonic() + 2
        while (seen := c.get("important")["state"]) == "running" and time.monotonic() < end:
            time.sleep(0.005)
        time.sleep(2 if CONTROL else 0.03)
        code, _ = c.put(simulated("newcomer", "cam-2", "plc-2", priority=0, **pictures))
        time.sleep(2.5)
        status = c.get("important")
        return (
            status["state"] == "revoked" and code == 200,
            f"after priority 9 had said {seen}, the put of priority 0 got {code}; priority 9 is now {told(status)}",
        )


def test():
    for _ in range(3):  # on a busy host the node goes straight to `down`, and the chain does not have to wait
        shows, words = attempt()
        if shows:
            break
    return shows, words


main(test)
