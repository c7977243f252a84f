"""A dead node's neighbours may themselves be dead, or out of the controllers' reach. One that is heard is enough."""
import json
import signal

import arena
from test_manual import ManualTest, job, parts


class Witnesses(ManualTest):
    def test_a_node_dies_with_its_switch_while_the_hub_has_no_controller(self):
        [grant] = self.run_chain("pinned", job("spare-4"))["grants"]
        rack = next(rack for rack in arena.RACKS if f"{rack}.east" in parts(grant))
        hub, dead = self.cluster.agent_of("east"), [self.cluster.agent_of(node) for node in (rack, "spare-4")]
        hub.command(json.dumps({"op": "cut"}))
        try:
            self.until(lambda: not self.expect(200, "GET", "/v1/cluster")["ready"])
            for agent in dead:
                agent.send(signal.SIGSTOP)
            self.assertEqual(self.await_clear_of("pinned", "spare-4")["state"], "revoked")
        finally:
            for agent in dead:
                agent.send(signal.SIGCONT)
            hub.command(json.dumps({"op": "restore"}))
