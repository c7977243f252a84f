"""The exported filters look for the DSCP in every frame, IP or not, while only IP packets have their marks cleared. So
frames of IEC 61850 Sampled Values with the APPID 0x40b8, from a port that the plant does not know, are queued as
reserved. The control has the APPID 0x4000."""
import socket
import time

import lib
import lib_net


def scene(net):
    net.build(lib_net.plant(1, [(lib_net.edge(1), 1), (lib_net.edge(2), 1)]))
    net.add_pc("pc", "sw-1", "198.19.1.9")
    time.sleep(1.5)
    with net.inside("pc"):
        out = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        out.bind(("eth0", 0))
    frame = bytes.fromhex("010ccd04000102000000009988ba" + ("4000" if lib.CONTROL else "40b8") + "0066")
    for _ in range(100):
        out.send(frame.ljust(116, b"\0"))
        time.sleep(0.001)
    count = net.reserved_bytes("sw-1", "l12")
    return count > 0, f"100 foreign frames put {count} bytes through the reserved queue"


lib.main(scene, lib_net.Network)
