"""With `--pin routes`, one switch port has too small an MTU. `check-network` finds that, the port is mended, and all
scripts are run again. The hosts remember the small MTU, so though the check now passes, a chain
gets no frame. In the control the port is right from the start. `--flush` empties the hosts' route caches."""
import sys

import lib_net as lib


def scene(net):
    layout = lib.plant(1, [(lib.edge(1), 1), (lib.device("cam"), 1), (lib.device("plc"), 1)], mtu=9000)
    net.build(layout, "routes")
    if not lib.CONTROL:
        net.sh("sw-1", "ip link set l13 mtu 1500")
    first = net.check_network()
    assert first.returncode == (0 if lib.CONTROL else 1), first.stdout + first.stderr
    net.set_up(layout)
    assert "mtu 9000" in net.sh("sw-1", "ip link show l13")
    for host in net.hosts * ("--flush" in sys.argv):
        net.sh(host, "ip route flush cache")
    again = net.check_network()
    print(again.stdout)
    net.start_cluster()
    net.start("cam", "source", sys.executable, "-c", lib.SOURCE)
    net.start("plc", "heard", sys.executable, "-c", lib.SINK)
    net.apply(lib.chain(30_000, 200_000))
    net.results(3)
    heard = net.results(6)
    assert heard, "the sink has heard nothing"
    print(net.said(), net.sh("cam", "ip route show cache table all"), *net.lines("cam.log")[-2:], sep="\n")
    return (
        again.returncode != 0 or not heard.get("good"),
        (
            f"on the sound network check-network exits with {again.returncode}, the chain is {net.status()['state']},"
            f" and its PLC heard {heard}"
        ),
    )


lib.main(scene)
