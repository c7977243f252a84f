"""With `--pin routes`, a host has a card on each of two switches, and one of those dies. The pings to its eight cameras
wait for ARP, and fill the agent's one ICMP socket. Pings on the other card then cannot leave, so a sound camera and
PLC are blamed, and their chain is displaced or revoked. In the control the dead switch has one camera."""
import json
import time

import lib
import lib_net


def scene(net):
    others = [(lib_net.device(f"far-{n}", "edge-1"), 2) for n in range(1 if lib.CONTROL else 8)]
    ends = [
        (lib_net.edge(1), 1),
        (lib_net.edge(1), 2),
        (lib_net.edge(2), 1),
        (lib_net.edge(2), 2),
        (lib_net.device("cam", "edge-1"), 1),
        (lib_net.device("plc", "edge-1"), 1),
        *others,
    ]
    net.build(lib_net.plant(2, ends, trunks=[]), pin="routes")
    net.start_cluster()
    net.cli("apply", "-f", "-", given=json.dumps({**lib.chain(1000), "attached": False}))
    lib.wait(lambda: sum("answers pings" in line for line in net.lines("edge-1.log")) >= len(others) + 2, "the pings")
    net.sh(
        "sw-2",
        "for port in $(ip -o link show type veth | sed 's/.*: \\(.*\\)@.*/\\1/'); do ip link set $port down; done",
    )
    began, states = time.monotonic(), []
    while time.monotonic() < began + 15 and "revoked" not in states:
        states.append((chain := net.chains()["c"])["state"])
        time.sleep(0.2)
    print(net.cli("history", "c", check=False).stdout)
    if set(states) != {"running"}:
        return (
            True,
            (
                f"{time.monotonic() - began:.1f} s after sw-2 died, a chain that uses only sw-1 was "
                f"{sorted(set(states) - {'running'})}: {chain.get('message')}"
            ),
        )
    return False, "the chain on sw-1 ran on for 15 s after sw-2 died"


lib.main(scene, lib_net.Network)
