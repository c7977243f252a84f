"""The exported rate limit is to keep packets out of the card, "which knows no priority". Linux charges a train of TCP
segments for one set of headers only. So the limit for a file copy from a host lies above the cable's speed.
In the control the host makes no trains (gso_max_segs 1)."""
import json
import sys
import time

import lib
import lib_net


RECEIVE = """
import socket
peer = socket.create_server(("198.19.1.9", 9000)).accept()[0]
room, total = bytearray(1 << 20), 0
while count := peer.recv_into(room):
    total += count
print(total)
"""
SEND = """
import socket, time
peer = socket.create_connection(("198.19.1.9", 9000))
for _ in range(2000):
    peer.sendall(bytes(20 * 1448))
    time.sleep(0.001)  # so that nothing is dropped and sent twice
"""


def scene(net):
    net.build(lib_net.plant(1, [(lib_net.edge(1), 1), (lib_net.edge(2), 1)], mbps=2500))
    net.add_pc("pc", "sw-1", "198.19.1.9")
    net.sh("edge-1", "ip address add 198.19.1.1/24 dev eth1" + "; ip link set eth1 gso_max_segs 1" * lib.CONTROL)
    receiver = net.start("pc", "receive", sys.executable, "-c", RECEIVE)
    time.sleep(2)
    net.start("edge-1", "send", sys.executable, "-c", SEND).wait(30)
    receiver.wait(30)
    charged = next(q for q in json.loads(net.sh("edge-1", "tc -s -j qdisc show dev eth1")) if q.get("root"))["bytes"]
    segments = int(net.lines("receive")[-1]) // 1448  # at least so many, with TCP's timestamps
    assert segments > 1000, "the copy has not run"
    share = 1538 * segments / charged
    return (
        share > 1.005,
        (
            f"{segments} full frames were charged {charged / segments:.0f} bytes each and take 1538 on the "
            f"wire, so the limit is at least {share:.1%} of the cable's speed"
        ),
    )


lib.main(scene, lib_net.Network)
