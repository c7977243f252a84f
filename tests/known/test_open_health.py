"""Open bugs of the agents and of judging failures."""
import time

import harness
from known import demand, expected_failure


class OpenHealth(harness.TestCase):
    @expected_failure("N61", by_chance=True)
    def test_adding_very_many_devices_to_a_switch_costs_no_cycle(self):
        cluster = self.start(controllers=1, agents=6)
        cluster.put(harness.chain("c"), wait="running")
        layout = harness.plant()
        for name in (f"sensor-{number}" for number in range(60_000)):
            layout["nodes"].append({"id": name, "kind": "device"})
            layout["links"].append({"id": f"{name}:cell", "a": name, "b": "cell", "mbps": 100})
        cluster.call("PUT", "/v1/plant", layout)
        time.sleep(3)
        counts = cluster.delivery()["c"]
        demand(counts["on_time"] == counts["cycles"], f"the chain missed {counts['missed']}")
