"""Open bugs of hosted devices, on Linux bridges."""
import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "networks"))

from known import demand, expected_failure  # noqa: E402
from rings import BedTest, edge, ring  # noqa: E402

from bed import Cluster  # noqa: E402


class HostedDevices(BedTest):
    @expected_failure("U14")
    def test_the_chain_of_a_plc_that_answers_no_pings_stops_running_when_that_dies(self):
        plc = {"id": "plc", "kind": "device", "host": ["edge-1"]}
        bed = self.build(ring(3, [(edge(1), 1), (edge(2), 2), (plc, 1)]))
        bed.shell("plc", "echo 1 > /proc/sys/net/ipv4/icmp_echo_ignore_all")
        cluster = Cluster(bed, self.folder, controllers=1).up()
        cluster.cli("apply", "-f", "-", given=json.dumps(
            {"id": "c", "source": "plc", "sink": "plc", "deadline_us": 90_000, "bytes": 1_000, "stages": []}))
        bed.cut("to-plc")
        time.sleep(2)
        demand(cluster.get("/v1/chains/c")["state"] != "running", "the chain says running")
