"""A hosted PLC gets results of 8 bytes through the packaged OPC UA sink, set up as its page says. The exported scripts
mark all of that talk as reserved. It is more than the booked rate, and the answers have no booking at all.
In the control a sink sends each result as one UDP packet."""
import json
import sys
import time

import lib
import lib_net


SOURCE = "import hollowmere\nfor turn in hollowmere.source('cam', 'c'): turn.send(bytes(8))"
PLAIN_SINK = """
import hollowmere, socket
out = socket.socket(type=socket.SOCK_DGRAM)
for result in hollowmere.sink("plc", "c"):
    out.sendto(bytes(result.payload), ("198.18.0.13", 9))
"""
SERVER = "opc.tcp://198.18.0.13:4840"


def scene(net):
    net.build(
        lib_net.plant(
            1,
            [
                (lib_net.edge(1), 1),
                (lib_net.device("cam", "edge-1"), 1),
                (lib_net.device("plc", "edge-1"), 1),
                (lib_net.edge(2), 1),
            ],
        )
    )
    net.start_cluster()
    with net.inside("plc"):
        net.plc(LISTEN=SERVER)
    net.start("edge-1", "source", sys.executable, "-c", SOURCE)
    if lib.CONTROL:
        net.start("edge-1", "sink", sys.executable, "-c", PLAIN_SINK)
    else:
        with net.inside("edge-1"):
            net.opcua_sink("--server", SERVER, HOLLOWMERE_DIR=str(net.dir / "edge-1"))
    net.apply(lib.chain(8))
    time.sleep(3)
    before, began = (net.reserved_bytes("sw-1", "l13"), net.reserved_bytes("sw-1", "l11")), time.monotonic()
    time.sleep(8)
    there, back = (
        (net.reserved_bytes("sw-1", port) - count) * 8e-3 / (time.monotonic() - began)
        for port, count in zip(("l13", "l11"), before)
    )
    booked = 1000 * json.loads(net.cli("explain", "c", "-o", "json").stdout)["grants"][0]["hops"][-1]["mbps"]
    return (
        there > booked,
        f"{booked:.0f} kbit/s are booked to the PLC; reserved traffic is {there:.0f} kbit/s to it, and {back:.0f} back",
    )


lib.main(scene, lib_net.Network)
