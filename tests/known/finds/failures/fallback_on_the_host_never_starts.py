"""Of three servers on a passive switch one is off. A protected chain computes on the second, with its fallback on its
host, and says `gap_us` 0. When the second dies, the host misses all its neighbours and starts no fallback: 0.3 s are
lost, or all cycles while no controller works. With --control the third server stays on."""
import time

from lib import CONTROL, main, need, nodes_of, within
from lib_faults import Site, simulated, site


def outage(has_controllers):
    cables = [f"{n}~ps-1" for n in ["cam-1", "plc-1", "edge-1", "edge-2", "edge-3"]]
    with Site(site(cables, {"cam-1": ["edge-1"], "plc-1": ["edge-1"]})) as c:
        c.run(simulated("earlier", wcet_us=9000, on=["edge-1"]))  # the host is busy when the chain is admitted
        used = nodes_of(c.run(simulated("inspect", protection="edge")))[0]
        c.call("DELETE", "/v1/chains/earlier")
        spare = "edge-3" if used == "edge-2" else "edge-2"
        time.sleep(1)
        need(c.cli("drain", spare).returncode == 0, "the drain failed")
        if not CONTROL:
            c.agent(spare).kill()
        time.sleep(3)
        status, before = c.get("inspect"), c.counts("inspect")
        if status.get("protection_missing") or used in status["exposed"]["nodes"] or nodes_of(status) != [used]:
            return 0, 0
        for controller in [] if has_controllers else c.controllers:
            controller.pause()
        c.agent(used).kill()
        time.sleep(3)
        for controller in c.controllers:
            controller.resume()
        time.sleep(4)
        after = need(within(10, lambda: c.counts("inspect")), "no counts")
        return status["gap_us"] // 10000, (after["cycles"] - after["on_time"]) - (before["cycles"] - before["on_time"])


def test():
    (gap, lost), (gap_alone, lost_alone) = outage(True), outage(False)
    return (
        lost > gap + 10 or lost_alone > gap_alone + 10,
        f"its status allowed {gap} lost cycles; it lost {lost}, and {lost_alone} with the controllers paused for 3 s",
    )


main(test)
