"""A hosted PLC's sink runs in a container with a network of its own behind its host's address, and has the agent's
`programs` folder, as the manual says. The exported script marks only what the host itself sends, so the verdicts go to
the PLC as ordinary traffic. In the control the sink shares the host's network."""
import sys


import lib_net as lib

SINK = """
import hollowmere, socket
out = socket.socket(type=socket.SOCK_DGRAM)
for result in hollowmere.sink("plc", "c"):
    out.sendto(bytes(result.payload), ("198.18.0.13", 5020))
"""
PLC = """
import json, socket
port = socket.socket(type=socket.SOCK_DGRAM)
port.setsockopt(socket.IPPROTO_IP, 13, 1)  # IP_RECVTOS
port.bind(("198.18.0.13", 5020))
while True:
    print(json.dumps({"dscp": port.recvmsg(2000, 100)[1][0][2][0] >> 2}), flush=True)
"""


def scene(net):
    layout = lib.plant(1, [(lib.edge(1), 1), (lib.device("cam"), 1), (lib.device("plc", "edge-1"), 1)])
    net.build(layout)
    net.add_machine("box")
    net.cable("edge-1", "to-box", "box", "eth0")
    net.sh(
        "edge-1",
        (
            "ip address add 198.19.9.1/24 dev to-box; ip link set to-box up; echo 1 > /proc/sys/net/ipv4/ip_forward;"
            "nft add table ip boxes; nft add chain ip boxes out '{ type nat hook postrouting priority 100; }';"
            "nft add rule ip boxes out ip saddr 198.19.9.2 snat to 198.18.0.11"
        ),
    )
    net.sh("box", "ip address add 198.19.9.2/24 dev eth0; ip link set eth0 up; ip route add default via 198.19.9.1")
    net.set_up(layout)
    net.start_cluster()
    net.start("plc", "plc", sys.executable, "-c", PLC)
    net.start("cam", "source", sys.executable, "-c", lib.SOURCE)
    with net.inside("edge-1" if lib.CONTROL else "box"):
        net.spawn("sink", sys.executable, "-c", SINK, HOLLOWMERE_DIR=str(net.dir / "edge-1"))
    net.apply(lib.chain(500, 200_000))
    lib.wait(lambda: len(net.records("plc")) >= 50, "50 verdicts at the PLC")
    marks, status = [r["dscp"] for r in net.records("plc")], net.cli("status", check=False)
    return (
        marks.count(46) < len(marks) and status.returncode == 0,
        (
            f"{marks.count(46)} of {len(marks)} verdicts reached the PLC as reserved packets, and status exits with"
            f" {status.returncode}"
        ),
    )


lib.main(scene)
