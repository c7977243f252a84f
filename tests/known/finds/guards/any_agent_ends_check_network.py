"""E3: an agent's certificate speaks only for its nodes. While `check-network` waits for its hosts, an ordinary agent of
a node that takes no part is pointed at its port by mistake. The leader must go on waiting. No host joins, so no test
packet is sent. --control: that agent is not started."""
import socket
import time

from lib import CONTROL, Cluster, cell, main, need, within
from libguards import option_of


def test():
    with Cluster(cell(), "--tls", "--controllers", "1") as cluster:
        hosts = [{"id": f"edge-{n}", "kind": "edge", "lanes": 1} for n in (1, 2)]
        star = {
            "name": "star",
            "cycle_us": 10000,
            "slot_us": 125,
            "nodes": hosts + [{"id": "sw", "kind": "switch", "passive": True, "buffer_bytes": 1000000}],
            "links": [
                {"id": f"l{n}", "a": "sw", "b": f"edge-{n}", "mbps": 100, "address": f"198.18.0.{n}/24"} for n in (1, 2)
            ],
        }
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = "127.0.0.1:%d" % free.getsockname()[1]
        leader = cluster.spawn(
            "check-network",
            cluster.file(star),
            "--listen",
            address,
            "--wait",
            "60s",
            "--credentials",
            option_of(cluster.controllers[0], "--credentials"),
        )
        time.sleep(1)
        need(leader.poll() is None, "the leader did not start")
        if not CONTROL:
            cluster.spawn(
                "agent",
                "--controllers",
                address,
                "--nodes",
                "sw-1",
                "--credentials",
                option_of(cluster.agent("sw-1"), "--credentials"),
            )
        if not within(6, lambda: leader.poll() is not None):
            return False, "the leader still waits"
        return True, f"the leader exited with {leader.returncode}: {leader.stdout.read()}"


main(test)
