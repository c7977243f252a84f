"""A controller whose link is full. The test moves into a namespace, which has only its loopback."""
import ctypes
import http.client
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
    def test_k49_event_streams_do_not_crowd_out_the_log_where_the_queue_knows_no_priorities(self):
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            self.skipTest(f"this user may not make network namespaces: {os.strerror(ctypes.get_errno())}")
        shell("ip link set lo up mtu 1500")
        cluster = self.start(agents=1, traffic=0.01)
        leader = cluster.leader()
        for _ in range(WATCHERS):
            connection = cluster.connect(leader)
            connection.request("GET", "/v1/events", headers={"Authorization": f"Bearer {cluster.token}"})
            self.addCleanup(connection.close)
            self.assertEqual(self.enterContext(connection.getresponse()).status, 200)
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
