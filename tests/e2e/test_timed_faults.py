"""What a timed change says and does when a node fails or cannot be reached before its time."""
import harness
import test_changes
from harness import chain, wait_for
from test_agent import ask
from test_changes import put
from test_timed import in_seconds


class TimedFaults(test_changes.Changes):
    def setUp(self):
        super().setUp()
        self.cluster = self.start(controllers=1, agents=6, metered=True)
        self.cluster.put(chain("c", on=["edge-1"]), wait="running")

    def move_in(self, seconds):
        return self.send(put(chain("c", on=["edge-2"])), at=in_seconds(seconds))

    def tell_the_new_node(self, operation, condition):
        self.assertEqual(ask(self.cluster.agent("edge-2"), f'{{"op": "{operation}"}}'), "ok")
        wait_for(lambda: self.cluster.get("/v1/nodes/edge-2")["condition"] == condition, f"it to be {condition}")

    def test_a_revoked_chain_says_so_until_its_timed_put_begins(self):
        number = self.move_in(3600)
        self.await_change(number, "armed")
        self.cluster.kill(self.cluster.agent("edge-1"))
        wait_for(lambda: self.cluster.status("c")["state"] not in ("running", "displaced"), "the revocation")
        status = self.cluster.status("c")
        self.assertEqual((status["state"], status["grants"], status["next"]["change_id"]), ("revoked", [], number))
        self.assertEqual([grant.get("upcoming") for grant in status["reserved"]], [True])

    def test_one_that_is_not_ready_is_aborted_and_costs_no_cycle(self):
        # The put comes before the agent is missed, so it is accepted, and that agent never hears of it.
        self.assertEqual(ask(self.cluster.agent("edge-2"), '{"op": "cut"}'), "ok")
        self.await_change(self.move_in(3), "aborted", reason="too_late")
        cycles = self.cluster.delivery()["c"]["cycles"]
        counts = wait_for(lambda: (now := self.cluster.delivery()["c"])["cycles"] > cycles + 200 and now, "its time")
        self.assert_none_lost(self.cluster, counts)

    def test_after_a_restore_one_on_an_unreachable_node_is_not_called_ready(self):
        cluster, number = self.cluster, self.move_in(3600)
        self.await_change(number, "armed", unconfirmed=[])
        self.tell_the_new_node("cut", "unreachable")
        cluster.cli("backup", self.folder / "backup")
        self.tell_the_new_node("restore", "healthy")
        cluster.cli("cancel", "--id", number)
        wait_for(lambda: len(cluster.status("c")["grants"]) == 1, "the new grant to be freed")
        self.tell_the_new_node("cut", "unreachable")
        cluster.kill(cluster.controller(0))
        harness.run("init", "--data-dir", cluster.controller(0)["data_dir"], "--replace", "--backup",
                    self.folder / "backup")
        cluster.restart(cluster.controller(0))
        cluster.wait_state("c", "running")
        self.assertFalse(cluster.status("c")["next"]["ready"])
