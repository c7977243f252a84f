"""Open bugs of devices with two cables."""
import harness
import test_two_cables
from harness import chain, wait_for
from known import demand, expected_failure


class Devices(harness.TestCase):
    @expected_failure("N128", by_chance=True)
    def test_a_device_with_a_second_cable_outlives_its_first_switch(self):
        cluster = self.start(test_two_cables.plant(), controllers=1, agents=4)
        cluster.put(chain("c", protection="full"), wait="running")
        cluster.kill(cluster.agent("sw-1"))
        wait_for(lambda: cluster.get("/v1/nodes/sw-1")["condition"] == "failed", "the verdict")
        wait_for(lambda: cluster.status("c")["state"] != "displaced", "the repair")
        demand(cluster.status("c")["state"] != "revoked", "the chain is revoked")
