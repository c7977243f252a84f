"""A PLC's program runs on two hosts. The spare host is switched off, and later the program on the host in use is
stopped, so the chain is `admitted`. When the server of its stage then dies, only the dead host is tried for the PLC,
and the chain is revoked beside an idle server. With --control the program on the spare host is stopped before that host
is switched off."""
import time

from lib import CONTROL, line, main, need, nodes_of, within
from lib_faults import Site, site, told


def test():
    hosts, servers = ["edge-1", "edge-2"], ["edge-3", "edge-4"]
    cables = [f"{n}~ps-1" for n in ["cam-1", "plc-1"] + hosts + servers]
    with Site(site(cables, {"cam-1": hosts[:1], "plc-1": hosts}, cycle=100000, slot=500, jitter=8000)) as c:
        c.models(["v1"], servers)
        c.start_end("source", "cam-1", "inspect")
        in_use, spare = c.start_end("sink", "plc-1", "inspect")
        time.sleep(2)
        status = c.run(line("inspect"))
        need("edge-2" not in c.parts_of(status["grants"][0]), "edge-2 is in use")
        if CONTROL:
            spare.kill()
        time.sleep(1.5)
        c.agent("edge-2").kill()
        spare.kill()
        time.sleep(2)
        in_use.kill()
        need(within(5, lambda: c.get("inspect")["state"] == "admitted"), "it does not miss its sink")
        time.sleep(1)
        c.agent(nodes_of(status)[0]).kill()
        time.sleep(2.5)
        c.start_end("sink", "plc-1", "inspect", ["edge-1"])
        within(6, lambda: c.get("inspect")["state"] == "running")
        status = c.get("inspect")
        return status["state"] == "revoked", f"with its PLC's program back it is {told(status)}"


main(test)
