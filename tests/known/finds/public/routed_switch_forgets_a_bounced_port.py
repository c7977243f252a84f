"""With `--pin routes`, a Linux switch's port is set down and up again, as in a drill. Linux drops the port's routes, so
the server behind it stays failed and its `readmit` chain stays revoked. In the control the port only loses its
carrier."""
import sys

import lib_net as lib


def scene(net):
    net.build(
        lib.plant(1, [(lib.edge(1), 1), (lib.device("cam"), 1), (lib.device("plc", "edge-1"), 1), (lib.edge(2), 1)]),
        "routes",
    )
    net.start("cam", "source", sys.executable, "-c", lib.SOURCE)
    net.start("edge-1", "heard", sys.executable, "-c", lib.SINK)
    net.start_cluster()
    net.apply(lib.chain(1000, 200_000, readmit=True))
    net.heard(25)
    machine, port = ("edge-1", "eth1") if lib.CONTROL else ("sw-1", "l11")
    net.sh(machine, f"ip link set {port} down; sleep 2; ip link set {port} up")
    net.results(25)
    heard = net.results(3)
    print(net.said(), net.cli("history", "c", check=False).stdout, sep="\n")
    return (
        not heard.get("good"),
        f"25 s after the port came back the chain is {net.status()['state']}, and its PLC heard {heard or 'nothing'}",
    )


lib.main(scene)
