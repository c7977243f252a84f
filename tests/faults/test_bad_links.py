"""Links that really lose or delay datagrams are measured, take no grant, and are left by their chains."""
import json
from contextlib import contextmanager

from relay import Relay
from test_manual import ManualTest, job, parts


class BadLinks(ManualTest):
    @contextmanager
    def chains_behind_relay(self, node):
        """Runs `pinned`, which has no other node, and one that has. That is named for the node, as counts add up."""
        agent = self.cluster.agent_of(node)
        with Relay(agent) as relay:
            self.until(lambda: json.loads(agent.ask('{"op": "status"}'))["serving"])
            self.until(lambda: self.send("PUT", "/v1/chains/pinned", {"id": "pinned", **job(node)}).code == 200)
            self.run_chain(f"free-{node}", job(node))
            self.assertIn(node, parts(self.run_chain(f"free-{node}", job(node, "safe-1"))["grants"][0]))
            self.await_frames(f"free-{node}")
            yield relay

    def assert_left(self, node):
        self.assertEqual(self.await_clear_of(f"free-{node}", node)["state"], "running")
        self.until(lambda: self.send("PUT", "/v1/chains/new?dry_run=true", {"id": "new", **job(node)}).code == 409)

    def test_a_lossy_one_keeps_only_the_chain_that_cannot_leave(self):
        with self.chains_behind_relay("spare-1") as relay:
            relay.loss = 0.1
            self.assert_left("spare-1")
            status = self.until(lambda: "degraded" in (status := self.get("pinned")) and status)
            self.assertEqual(status["state"], "running")
            self.assertIn("spare-1", status["degraded"])

    def test_a_slow_one_is_left_before_a_cycle_is_lost(self):
        with self.chains_behind_relay("spare-2") as relay:
            relay.delay_s = 0.18
            self.assert_left("spare-2")
            self.assert_lost_nothing("free-spare-2")

    def test_one_that_passes_nothing_in_time_is_dead(self):
        with self.chains_behind_relay("spare-3") as relay:
            relay.delay_s = 0.3
            self.assert_left("spare-3")
            self.assertEqual(self.await_clear_of("pinned", "spare-3")["state"], "revoked")

    def test_injected_loss_is_measured_like_real_loss(self):
        agent, link = self.cluster.agent_of("spare-4"), "spare-4.rack-a"

        def measured():
            return next(row for row in json.loads(agent.ask('{"op": "status"}'))["links"] if row["id"] == link)

        agent.command(json.dumps({"op": "impair", "links": [link], "loss": 0.2}))
        try:
            self.until(lambda: measured()["state"] == "degraded" and measured()["loss"] > 0.05)
            self.until(lambda: self.expect(200, "GET", f"/v1/links/{link}")["condition"] == "degraded")
        finally:
            agent.command(json.dumps({"op": "restore", "links": [link]}))
