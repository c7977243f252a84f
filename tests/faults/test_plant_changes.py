"""A plant may shrink as soon as the ledger has freed a budget. Frames that agents still hold must not pay for that."""
import time

import arena
from endpoint import wait_for
from test_http_api import PATIENCE_S
from test_manual import ManualTest, job

ROUNDS = 15


def whole_lane(node):
    """Its deadline is shorter than an agent's tick, so its budget is freed while its last frames are still held."""
    return job(node, wcet_us=1000, period_us=1000, deadline_us=5000)


class Shrinking(ManualTest):
    def insist(self, path, body):
        """Asks with hardly a pause, to come right after the budget is freed."""
        endpoint = self.cluster.access.endpoint(0)
        self.addCleanup(endpoint.close)
        self.assertTrue(wait_for(lambda: endpoint.call("PUT", path, body).code == 200, PATIENCE_S, pause=0.0005))

    def run_on(self, name, node):
        self.insist(f"/v1/chains/{name}?wait=running", {"id": name, **whole_lane(node)})
        time.sleep(0.05)

    def test_a_move_loses_no_cycle_when_its_old_link_is_removed_at_once(self):
        for _ in range(ROUNDS):
            self.run_on("moved", "spare-1")
            link, smaller = self.get("moved")["grants"][-1]["hops"][2]["link"], arena.plant()
            smaller["links"] = [other for other in smaller["links"] if other["id"] != link]
            self.put("moved", whole_lane("safe-1"))
            self.insist("/v1/plant", smaller)
            time.sleep(0.05)
            self.insist("/v1/plant", arena.plant())
        self.assert_lost_nothing("moved")

    def test_a_chain_loses_no_cycle_when_the_lane_beside_it_is_removed_at_once(self):
        self.run_on("stays", "busy")
        for _ in range(2 * ROUNDS):
            self.insist("/v1/plant", arena.plant(busy_lanes=2))
            self.run_on("leaves", "busy")
            self.expect(200, "DELETE", "/v1/chains/leaves")
            self.insist("/v1/plant", arena.plant(busy_lanes=1))
            time.sleep(0.05)
        self.assert_lost_nothing("stays")
