"""A device lives in the agent of its first switch. When only the controllers lose that agent, the device lives on."""
import json
import time
from contextlib import contextmanager

import arena
from test_http_api import chain
from test_manual import ManualTest, parts

SECOND_LINK = {"id": "cam-0.rack-a", "a": "cam-0", "b": "rack-a", "mbps": 1000}
LONGER_THAN_ANY_VERDICT_S = 2.5


class DeviceWithASecondLink(ManualTest):
    def setUp(self):
        plant = arena.plant()
        plant["links"].append(SECOND_LINK)
        self.expect(200, "PUT", "/v1/plant", plant)
        # Agents learn of the link after the answer. Restoring a sound link changes nothing.
        probe = json.dumps({"op": "restore", "links": [SECOND_LINK["id"]]})
        for node in ("west", "rack-a"):
            self.until(lambda: self.cluster.agent_of(node).ask(probe) == "ok")

    @contextmanager
    def told(self, node, op, **target):
        agent = self.cluster.agent_of(node)
        agent.command(json.dumps({"op": op, **target}))
        try:
            yield
        finally:
            agent.command(json.dumps({"op": "restore", **target}))

    def assert_its_chain_outlives(self, fault):
        with fault:
            self.until(lambda: self.expect(200, "GET", f"/v1/links/{SECOND_LINK['id']}")["condition"] == "failed")
            [grant] = self.run_chain("healthy", chain())["grants"]
            self.assertIn("backbone", parts(grant))
            with self.told("west", "cut"):
                time.sleep(LONGER_THAN_ANY_VERDICT_S)
                status = self.get("healthy")
                if self.stalls.may_have_raised_alarms():
                    status = self.until(lambda: (now := self.get("healthy"))["state"] != "displaced" and now)
        self.assertEqual((status["state"], status["grants"]), ("running", [grant]), status.get("message"))
        self.assert_lost_nothing("healthy")

    def test_that_link_is_silent(self):
        self.assert_its_chain_outlives(self.told("rack-a", "silence", links=[SECOND_LINK["id"]]))

    def test_the_switch_behind_it_has_a_wrong_clock(self):
        self.assert_its_chain_outlives(self.fault("skew", "rack-a", offset_us=5000))
