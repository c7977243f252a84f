"""A plant's `dscp` goes from 46 to 32, and every exported script is run again. It takes the old keep-alives' filter for
the new reserved one, and keeps all filters. Reserved frames then share the keep-alives' 16,000 bytes, and any PC's DSCP
46 goes ahead of them. The control changes it to 40."""
import socket
import time

import lib
import lib_net


def layout(dscp):
    return lib_net.plant(1, [(lib_net.edge(1), 1), (lib_net.edge(2), 1)], dscp=dscp)


def scene(net):
    dscp = 40 if lib.CONTROL else 32
    net.build(layout(46))
    net.add_pc("pc", "sw-1", "198.19.1.9")
    net.sh("edge-2", "ip address add 198.19.1.2/24 dev eth1")
    net.set_up(layout(dscp))
    time.sleep(1.5)

    def reserved(machine, address, mark):
        before = net.reserved_bytes("sw-1", "l12")
        with net.inside(machine):
            out = socket.socket(type=socket.SOCK_DGRAM)
        out.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, mark << 2)
        for _ in range(10):
            out.sendto(bytes(1000), (address, 9))
        time.sleep(0.5)
        return net.reserved_bytes("sw-1", "l12") - before

    own, foreign = reserved("edge-1", "198.18.0.12", dscp), reserved("pc", "198.19.1.2", 46)
    return (
        own == 0 or foreign > 0,
        f"the reserved queue took {own} bytes of a host's DSCP {dscp}, and {foreign} of a foreign PC's DSCP 46",
    )


lib.main(scene, lib_net.Network)
