"""A plant's `mtu` goes from 1500 to 9000, and every exported script is run again, as its first line asks. The hosts'
tree interfaces keep 1500. The cluster is healthy and admits a chain, but none of its frames can leave.
In the control the plant has 9000 from the start."""
import sys
import time

import lib
import lib_net


SOURCE = """
import hollowmere
for turn in hollowmere.source("cam", "c"):
    turn.send(bytes(30_000))
"""


def layout(mtu):
    return lib_net.plant(1, [(lib_net.edge(1), 1), (lib_net.device("cam"), 1), (lib_net.device("plc"), 1)], mtu=mtu)


def scene(net):
    net.build(layout(9000 if lib.CONTROL else 1500))
    net.set_up(layout(9000))
    net.start_cluster()
    net.start("cam", "source", sys.executable, "-c", SOURCE)
    net.start("plc", "heard", sys.executable, "-c", lib.SINK)
    net.apply(lib.chain(30_000))
    time.sleep(8)
    causes = [r["cause"] for r in net.heard()]
    assert len(causes) > 20, "the sink has heard next to nothing"
    print(net.sh("cam", "ip -o link | cut -d' ' -f2,4,5"))
    return causes.count(None) == 0, f"{causes.count(None)} of {len(causes)} frames arrived"


lib.main(scene, lib_net.Network)
