"""Changeovers that are set for a time, and chains that come back by themselves."""
import datetime
import os
import signal
import time

import harness
from harness import chain, edge_nodes, wait_for

# Long enough for what a test does before the switch.
NOTICE_S = 30 if harness.SANITIZED else 10


def in_seconds(seconds):
    return (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=seconds)).isoformat()


def upcoming_nodes(status):
    return edge_nodes({"grants": [grant for grant in status["grants"] if grant.get("upcoming")]})


class Timed(harness.TestCase):
    def changes(self, *changes):
        return self.write("changes.json", list(changes))

    def test_a_time_that_has_passed_is_refused(self):
        """N1725: also if the next hyperperiod, with which it would begin, is still far away."""
        cluster = self.start(harness.plant(slot_us=1000, hyperperiod_us=4_000_000), controllers=1, agents=1)
        for index in range(4):
            body = {"at": in_seconds(-0.1), "changes": [{"op": "put", "chain": chain(f"c{index}")}]}
            self.assertEqual(cluster.call("POST", "/v1/changeovers", body, expect=409)["reason"], "too_late")
            time.sleep(0.7)

    def test_it_outlives_a_node_and_switches_with_no_controller(self):
        cluster = self.start()
        cluster.cli("apply", "-f", self.changes(chain("moves", on=["edge-1"]), chain("goes", on=["edge-1"])))
        others = ["edge-2", "edge-3"]
        file = self.changes(chain("moves", 2000, on=others), chain("comes", on=others), {"op": "retire", "id": "goes"})
        cluster.cli("apply", "-f", file, "--at", f"+{NOTICE_S}s")
        switch_at = time.monotonic() + NOTICE_S
        [changeover] = cluster.get("/v1/changeovers")["changeovers"]
        self.assertEqual([changeover[key] for key in ("add", "move", "retire")], [["comes"], ["moves"], ["goes"]])
        states = {status["id"]: status["state"] for status in cluster.verify()["chains"]}
        self.assertEqual(states, {"comes": "admitted", "goes": "running", "moves": "running"})
        self.assertIn("1 to add, 1 to move, 1 to retire", cluster.cli("status", expect=None).stdout)
        self.assertRegex(cluster.cli("get").stdout, r"(?s)starts at .*retires at .*moves at ")

        [dead] = upcoming_nodes(cluster.status("moves"))
        cluster.kill(cluster.agent(dead))
        for name in ("moves", "comes"):
            wait_for(lambda: dead not in upcoming_nodes(now := cluster.status(name)) and now["next"]["ready"],
                     f"{name} to be ready elsewhere")
        controllers = cluster.manifest["controllers"]
        for controller in controllers:
            cluster.kill(controller)
        time.sleep(max(0, switch_at + 2 - time.monotonic()))
        for controller in controllers:
            cluster.restart(controller)

        self.assertEqual(cluster.wait_state("goes", "retired").get("next"), None)
        self.assertEqual(cluster.wait_state("moves", "running")["spec"]["stages"][0]["wcet_us"], 2000)
        cluster.wait_state("comes", "running")
        switched = next(one for one in cluster.get("/v1/history?chain=moves")["entries"] if one["kind"] == "changed")
        late = datetime.datetime.fromisoformat(switched["at"]) - datetime.datetime.fromisoformat(changeover["at"])
        self.assertLess(abs(late.total_seconds()), 1, "dated when the agents made it, 2 s before the restart")
        # The seeded simulation holds each cycle against the instant. Here frames must have flowed with no controller.
        row = wait_for(lambda: (row := cluster.delivery().get("comes")) and row["cycles"] >= 150 and row, "counts")
        self.assertGreater(row["on_time"], 0)
        cluster.verify()

    def test_it_is_set_once_and_can_be_cancelled(self):
        cluster = self.start(agents=1)
        before = cluster.put(chain("c"), wait="running")
        file, at = self.changes(chain("c", bytes=8000), chain("new")), in_seconds(3600)
        self.assertIn("1 to add, 1 to move", cluster.cli("plan", "-f", file, "--at", at, expect=1).stdout)
        self.assertIn("1 to add, 1 to move; ", cluster.cli("apply", "-f", file, "--at", at).stdout.replace(".\n", "; "))
        self.assertIn("2 unchanged", cluster.cli("apply", "-f", file, "--at", at).stdout)
        self.assertIn("already_timed", cluster.cli("apply", "-f", file, "--at", "+2h", expect=3).stderr)
        self.assertEqual(cluster.put(chain("c", priority=9))["next"]["spec"]["bytes"], 8000)
        cluster.cli("cancel")
        after = cluster.status("c")
        self.assertEqual([grant["hops"] for grant in after["grants"]], [before["grants"][0]["hops"]])
        self.assertEqual((after.get("next"), cluster.status("new")["state"]), (None, "retired"))
        cluster.cli("cancel", expect=2)
        self.assertIn("too_late", cluster.cli("apply", "-f", file, "--at", in_seconds(-5), expect=3).stderr)
        for bad in ("soon", "25:00", "2999-01-01 06:00"):
            cluster.cli("apply", "-f", file, "--at", bad, expect=2)

    def test_it_keeps_its_time_of_day_though_everything_has_been_down(self):
        cluster = self.start()
        cluster.cli("apply", "-f", self.changes(chain("c")), "--at", "+1h")
        before = cluster.status("c")["next"]
        left_us = before["at_us"] - cluster.get("/v1/cluster")["plant_us"]
        began = time.monotonic()
        cluster.down()
        time.sleep(4)
        cluster.up()
        passed_us = (time.monotonic() - began) * 1e6
        now_us = cluster.get("/v1/cluster")["plant_us"]
        self.assertLess(cluster.status("c")["next"]["at_us"] - now_us, left_us - passed_us + 500_000)
        self.assertNotIn("miss its time of day", cluster.cli("status", expect=None).stdout)
        self.assertEqual(cluster.status("c")["next"]["at"], before["at"])
        self.assertEqual(cluster.status("c")["next"]["change"], "add")

    def test_old_and_new_must_fit_side_by_side_but_a_chain_shares_with_itself(self):
        cluster = self.start(harness.plant(edges=1, lanes=1))
        camera = {"bytes": 500_000, "deadline_us": 60_000, "release_us": 0}
        cluster.put(chain("old", 7000, **camera), wait="running")
        swap = self.changes({"op": "retire", "id": "old"}, chain("new", 7000, deadline_us=60_000))
        self.assertIn("must fit beside", cluster.cli("apply", "-f", swap, "--at", "+1h", expect=3).stderr)
        cluster.cli("apply", "-f", self.changes(chain("old", 7000, **{**camera, "bytes": 600_000})), "--at", "+1h")
        cluster.verify()

    def test_a_change_of_the_plant_moves_what_is_set_for_a_time(self):
        cluster = self.start(controllers=1, agents=1)
        cluster.cli("cordon", "edge-1", "edge-2")
        cluster.put(chain("a"), wait="running")
        cluster.cli("apply", "-f", self.changes(chain("a", 2000), chain("new")), "--at", "+1h")
        cluster.cli("uncordon", "edge-1", "edge-2")
        done = cluster.cli_json("plant", "-f", self.write("plant.json", harness.plant(edges=2)), "--make-room")
        self.assertEqual(done["moved"], ["a", "new"])
        self.assertEqual([(one["state"], one["next"]["ready"]) for one in cluster.verify()["chains"]],
                         [("running", True), ("admitted", True)])


class Readmission(harness.TestCase):
    def test_the_higher_priority_comes_back_with_its_node(self):
        cluster = self.start(harness.plant(edges=2, lanes=1))
        for name, fields in (("low", {"readmit": True, "priority": 1}), ("plain", {}),
                             ("high", {"readmit": True, "priority": 9})):
            cluster.put(chain(name, 2000, on=["edge-1"], deadline_us=40_000, **fields), wait="running")
        pid = cluster.agent("edge-1")["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            for name in ("low", "plain", "high"):
                cluster.wait_state(name, "revoked")
        finally:
            os.kill(pid, signal.SIGCONT)
        for name in ("low", "high"):
            cluster.wait_state(name, "running")
        self.assertEqual(cluster.status("plain")["state"], "revoked")
        self.assertLess(*(cluster.status(name)["grants"][0]["id"] for name in ("high", "low")))
