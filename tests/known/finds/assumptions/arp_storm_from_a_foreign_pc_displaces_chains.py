"""The exported queues put every ARP packet, from any port, into the keep-alives' class. So an ARP storm in the ordinary
network, as from a looped desk switch, pushes the keep-alives out, and a chain on a sound path is displaced.
The control sends the same broadcast frames with another EtherType and content."""
import json
import sys

import lib
import lib_net


STORM = """
import socket, sys, time
out = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
out.bind(("eth0", 0))
out.setsockopt(socket.SOL_SOCKET, 32, 64 << 20)  # a frame in a virtual switch still counts against its sender
own = bytes.fromhex("020000000099")
body = bytes.fromhex("08060001080006040001") + own + bytes([198, 19, 1, 9]) + bytes(6) + bytes([198, 19, 1, 77])
frame = (b"\\xff" * 6 + own + (body if sys.argv[1] == "arp" else bytes.fromhex("88b5"))).ljust(60, b"\\0")
sent, began = 0, time.monotonic()
while time.monotonic() < began + 8:
    for _ in range(50):
        out.send(frame)
    sent += 50
    time.sleep(max(0, began + sent / 29_760 - time.monotonic()))  # 20 Mbit/s
print(sent * 84 * 8 / 8e6)
"""


def scene(net):
    # A port of 1,000 Mbit/s beside links of 100, at a fiftieth of the scale.
    net.build(lib_net.plant(1, [(lib_net.edge(1), 1), (lib_net.device("cam"), 1), (lib_net.device("plc"), 1)], mbps=2))
    net.add_pc("pc", "sw-1", "198.19.1.9")
    net.start_cluster()
    net.cli("apply", "-f", "-", given=json.dumps({**lib.chain(1000), "attached": False}))
    net.start("pc", "storm", sys.executable, "-c", STORM, "other" if lib.CONTROL else "arp").wait(30)
    displaced = net.cli("history", "c").stdout.count(" displaced ")
    drops = sum(q["drops"] for q in json.loads(net.sh("sw-1", "tc -s -j qdisc")) if q["handle"] == "22:")
    parts = json.loads(net.cli("status", "-o", "json", check=False).stdout)["parts"]
    return (
        drops > 0 and (displaced > 0 or len(parts) > 0),
        (
            f"{float(net.lines('storm')[-1]):.0f} Mbit/s of foreign broadcasts for 8 s: the history lists"
            f" {displaced} displacements, {len(parts)} sound parts are not healthy, and the keep-alives' queues dropped"
            f" {drops} packets"
        ),
    )


lib.main(scene, lib_net.Network)
