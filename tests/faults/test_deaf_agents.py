"""An agent that sends but receives nothing is still heard by its neighbours, and yet no frame gets through it."""
import json
import time

from relay import Relay
from test_manual import ManualTest, job, parts


class DeafAgents(ManualTest):
    def deafen(self, node, loses_controllers_after_s):
        agent = self.cluster.agent_of(node)
        with Relay(agent) as relay:
            self.until(lambda: json.loads(agent.ask('{"op": "status"}'))["serving"])
            self.until(lambda: self.send("PUT", "/v1/chains/pinned", {"id": "pinned", **job(node)}).code == 200)
            self.await_frames("pinned")
            relay.loss = 1
            if loses_controllers_after_s is not None:
                time.sleep(loses_controllers_after_s)
                agent.command(json.dumps({"op": "cut"}))
            self.assertEqual(self.await_clear_of("pinned", node)["state"], "revoked")
            # Long enough for the controllers to give up on the agent, and so on all that it has told them.
            time.sleep(2)
            self.assertNotIn(node, parts(self.run_chain("free", job(node, "safe-1"))["grants"][0]))

    def test_one_that_still_reaches_a_controller(self):
        self.deafen("spare-1", None)

    def test_one_that_reaches_no_controller(self):
        self.deafen("spare-2", 0)

    def test_one_that_loses_the_controllers_after_its_first_report(self):
        self.deafen("spare-3", 0.2)
