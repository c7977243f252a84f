"""A controller whose link is full. The test moves into a namespace, which has only its loopback."""
import ctypes
import http.client
import json
import os
import subprocess
import sys
import unittest
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "e2e"))

import harness  # noqa: E402

CLONE_NEWNET = 0x40000000
WATCHERS = 200


def shell(command):
    subprocess.run(command.split(), check=True)


@unittest.skipIf(harness.SANITIZED, "it holds real time against a limit")
class FullLink(harness.TestCase):
    def setUp(self):
        super().setUp()
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            self.skipTest(f"this user may not make network namespaces: {os.strerror(ctypes.get_errno())}")
        shell("ip link set lo up mtu 1500")

    def watch(self, cluster, controller, source="127.0.0.1"):
        connection = cluster.connect(controller, timeout=20)
        connection.source_address = (source, 0)
        connection.request("GET", "/v1/events", headers={"Authorization": f"Bearer {cluster.token}"})
        self.addCleanup(connection.close)
        stream = self.enterContext(connection.getresponse())
        self.assertEqual(stream.status, 200)
        return stream

    def test_n2125_watchers_whose_packets_cannot_leave_hold_up_no_other(self):
        cluster = self.start(controllers=1, agents=1, traffic=0)
        for _ in range(12):
            self.watch(cluster, 0, "127.0.0.2")
        stream = self.watch(cluster, 0)
        shell("tc qdisc add dev lo root handle 1: htb default 1")
        self.addCleanup(shell, "tc qdisc del dev lo root")
        shell("tc class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 1500")
        shell("tc class add dev lo parent 1: classid 1:2 htb rate 8bit burst 1 cburst 1 quantum 1500")
        shell("tc filter add dev lo parent 1: protocol ip u32 match ip dst 127.0.0.2 flowid 1:2")
        for number in range(3):
            cluster.put(harness.chain(f"c{number}", wcet_us=100), wait="running")
            while json.loads(stream.readline()).get("id") != f"c{number}":
                pass

    def test_k49_event_streams_do_not_crowd_out_the_log_where_the_queue_knows_no_priorities(self):
        cluster = self.start(agents=1, traffic=0.01)
        leader = cluster.leader()
        for _ in range(WATCHERS):
            self.watch(cluster, leader)
        shell("tc qdisc add dev lo root tbf rate 2mbit burst 16k limit 1m")
        try:
            for number in range(5):
                spec = harness.chain(f"c{number}", wcet_us=100, labels={f"label-{n}": "x" * 60 for n in range(10)})
                try:
                    status = cluster.request("PUT", f"/v1/chains/c{number}", spec, leader, timeout=2).status
                except (OSError, http.client.HTTPException) as error:
                    status = error
                self.assertEqual(status, 200, f"put {number}")
        finally:
            shell("tc qdisc del dev lo root")
