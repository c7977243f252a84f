"""Open bugs of the agents and of judging failures."""
import json
import time

import harness
from known import demand, expected_failure
from test_agent import ask


class OpenHealth(harness.TestCase):
    def tell(self, cluster, node, op, **fields):
        self.assertEqual(ask(cluster.agent(node), json.dumps({"op": op, **fields})), "ok")

    def cluster_with_a_chain_through_sw_1(self):
        cluster = self.start(controllers=1, agents=6)
        cluster.call("POST", "/v1/maintenance", {"action": "cordon", "nodes": ["sw-2"]})
        cluster.put(harness.chain("c", on=["edge-1"]), wait="running")
        return cluster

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

    @expected_failure("K36", by_chance=True)
    def test_a_node_that_runs_its_chain_is_not_failed_for_losing_the_controllers_and_another_link(self):
        cluster = self.cluster_with_a_chain_through_sw_1()
        for node in ("sw-1", "edge-1"):
            self.tell(cluster, node, "cut")
        self.tell(cluster, "sw-2", "silence", links=["edge-1:sw-2"])
        time.sleep(2.5)
        demand(cluster.status("c")["state"] != "revoked", "a chain on a healthy path was revoked")
