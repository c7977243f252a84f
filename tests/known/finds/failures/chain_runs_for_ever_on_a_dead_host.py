"""Three of five servers on a passive switch die together, and one of them hosts a chain's camera, stage and PLC. The
chain says `running` without `unheard` for as long as they are off, though its devices have another host that is well.
With --control only the chain's own server dies."""
import time

from lib import CONTROL, line, main, need, nodes_of, now
from lib_faults import Site, site, told


def test():
    hosts = ["edge-2", "edge-4"]
    cables = [f"{n}~ps-1" for n in ["cam-1", "plc-1"] + [f"edge-{i}" for i in range(1, 6)]]
    with Site(site(cables, {"cam-1": hosts, "plc-1": hosts}, cycle=100000, slot=500, jitter=8000)) as c:
        c.models(["v1"], hosts)
        c.start_end("source", "cam-1", "inspect")
        plc = c.start_end("sink", "plc-1", "inspect")
        time.sleep(2)
        need(nodes_of(c.run(line("inspect"))) == ["edge-2"], "it is not on edge-2")
        time.sleep(2)
        for node in ["edge-2"] if CONTROL else ["edge-1", "edge-2", "edge-3"]:
            c.agent(node).kill()
        time.sleep(2)
        since = now()
        time.sleep(8)
        status, results, counts = c.get("inspect"), sum(copy.good(since) for copy in plc), c.counts("inspect")
        return (
            status["state"] == "running" and not status.get("unheard") and results == 0,
            (
                f"10 s after the deaths it is {told(status)}; the PLC got {results} results in the last 8 s; "
                f"delivery says {counts['on_time']} of {counts['cycles']} on time; edge-2 is {c.condition('edge-2')}"
            ),
        )


main(test)
