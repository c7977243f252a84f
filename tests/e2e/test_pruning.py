"""Pruning never leaves a line without a chain."""
import time

import harness
import lines
from harness import wait_for
from lines import PRUNE, attached, simulated
from test_timed import in_seconds


class SimulatedSuccessors(lines.Commands):
    def test_n1659_todays_files_leave_tomorrows_changeover_whole(self):
        self.apply(simulated("old"))
        self.apply(simulated("new"), *PRUNE, "--at", in_seconds(3600))
        self.assertIn("new", self.apply(simulated("old"), *PRUNE).stderr)
        self.cluster.cli("plan", "-f", self.file(simulated("old")), *PRUNE)
        self.assertEqual(self.timed_parts(), [["new", "old"]])
        self.apply(simulated("third"), *PRUNE)
        self.assertEqual((self.timed_parts(), self.states("old", "new")), ([], ["retired"] * 2))

    def test_n2188_and_one_that_two_commands_have_set(self):
        at = in_seconds(3600)
        self.apply(simulated("old"))
        self.apply(simulated("new"), "--at", at)
        self.cluster.cli("retire", "old", "--at", at)
        self.apply(simulated("old"), *PRUNE)
        self.assertCountEqual(self.timed_parts(), [["new"], ["old"]])

    def test_n2102_so_does_an_early_try_of_one_of_its_specs(self):
        self.apply(simulated("moved"))
        self.apply([simulated("moved", bytes=100), simulated("new")], "--at", in_seconds(3600))
        self.apply(simulated("moved", bytes=100), *PRUNE)
        self.assertEqual(self.timed_parts(), [["moved", "new"]])

    def test_n1664_the_old_chain_outlasts_a_successor_that_never_runs(self):
        self.apply(simulated("old", ["edge-1"]))
        for node, options in ("edge-2", ["--no-wait"]), ("edge-3", ["--atomic"]):
            command = self.begin("apply", "-f", self.file(simulated(node, [node], 50_000_000)), *PRUNE, *options)
            self.await_state(node, "admitted")
            self.cluster.silence(node)
            self.assertIn(self.outcome(command)[0], (3, 5))
            self.await_state("old", "running")
            self.cluster.cli("retire", node)

    def test_n1664_a_second_run_waits_for_it_too(self):
        self.apply(simulated("old"))
        for options in [], ["--no-wait"], ["--atomic"]:
            self.apply(simulated("new", None, 50_000_000), *PRUNE, "--timeout", "1s", *options, expect=5)
            self.assertEqual(self.states("old"), ["running"])

    def test_n1664_and_for_a_chain_that_is_moved_to_the_pruned_ones_ends(self):
        self.apply([simulated("old"), simulated("other", source="cam-2")])
        for _ in range(2):
            self.apply(simulated("other", ["edge-3"], 50_000_000), *PRUNE, "--timeout", "1s", "--no-wait", expect=5)
            self.assertEqual(self.states("old"), ["running"])

    def test_n1863_a_chain_in_an_open_change_is_still_pruned_atomically(self):
        self.apply([simulated("old", ["edge-1"]), simulated("apart", ["edge-1"], labels={})])
        self.apply([simulated("old", ["edge-2"], 50_000_000), simulated("apart", ["edge-2"], 50_000_000, labels={})],
                   "--atomic", "--no-wait")
        self.apply(simulated("new"), *PRUNE, "--atomic")
        self.assertEqual(self.states("old", "new"), ["retired", "running"])

    def test_n1664_it_is_put_back_if_its_successor_never_runs(self):
        self.apply([simulated("old", ["edge-1"]), simulated("apart", ["edge-1"], labels={})])
        self.apply([simulated("old", ["edge-2"], 50_000_000), simulated("apart", ["edge-2"], 50_000_000, labels={})],
                   "--atomic", "--no-wait")
        command = self.begin("apply", "-f", self.file(simulated("new", ["edge-3"], 50_000_000)), *PRUNE, "--atomic")
        self.await_state("new", "admitted")
        self.cluster.silence("edge-3")
        code, said = self.outcome(command)
        self.assertEqual((code, said["old"][0], said["new"][0]), (3, "undone", "refused"))
        self.assertEqual(self.states("old", "new"), ["running", "retired"])
        self.assertEqual(self.status("old")["spec"]["stages"][0]["on"], ["edge-1"])

    def test_the_conditions_need_an_atomic_changeover_and_belong_to_its_key(self):
        self.apply(simulated("old"))
        body = {"changes": [{"op": "retire", "id": "old"}], "if_chains": [{"id": "new", "is": "in_force"}]}
        self.assertEqual(self.cluster.call("POST", "/v1/changeovers", body, expect=400)["field"], "if_chains")
        replies = [self.cluster.request("POST", "/v1/changeovers", {**body, "atomic": True, **more},
                                        headers={"Idempotency-Key": "one"}) for more in ({}, {"if_chains": []})]
        self.assertEqual([reply.body["reason"] for reply in replies], ["stale_revision", "key_reused"])
        self.assertEqual(self.states("old"), ["running"])


class FullNode(lines.Commands):
    def layout(self):
        return harness.plant(edges=1, lanes=1)

    def test_n1863_a_simulated_successor_gets_the_room_of_a_pruned_timed_spec(self):
        def spec(name, wcet_us):
            return harness.chain(name, wcet_us, deadline_us=1_000_000, labels={"line": "4"})
        for options in [], ["--atomic"]:
            self.apply(spec("old", 1000))
            self.apply(spec("old", 6000), "--at", "+1h")
            self.cluster.cli("plan", "-f", self.file(spec("new", 6000)), *PRUNE, *options, expect=1)
            self.apply(spec("new", 6000), *PRUNE, *options)
            self.cluster.cli("retire", "new")
            wait_for(lambda: not self.status("new")["grants"], "its room")


class TwoFullNodes(lines.Commands):
    def layout(self):
        return harness.plant(edges=2, lanes=1)

    def test_n1664_a_chain_whose_timed_room_was_taken_is_put_back_if_its_successor_never_runs(self):
        def spec(name, node, startup_us=0):
            chain = simulated(name, [node], startup_us)
            chain["stages"][0]["wcet_us"] = 6000
            return chain
        self.apply(spec("old", "edge-1"))
        self.apply({**spec("old", "edge-1"), "stages": [{"wcet_us": 6000, "out_bytes": 16, "on": ["edge-2"]}]},
                   "--at", "+1h")
        command = self.begin("apply", "-f", self.file(spec("new", "edge-2", 50_000_000)), *PRUNE, "--no-wait")
        self.await_state("new", "admitted")
        self.cluster.silence("edge-2")
        self.assertEqual(self.outcome(command)[0], 3)
        self.await_state("old", "running")


class AttachedSuccessors(lines.Line):
    def begin_prune(self, *specs):
        command = self.begin("apply", "-f", self.file(specs), *PRUNE, "--timeout", "50s")
        for spec in specs:
            self.await_state(spec["id"], "running")
        time.sleep(1)  # for the command to see that too
        return command

    def test_n1986_an_atomic_prune_corrects_its_own_open_change(self):
        self.stop_old_line()
        self.apply([attached("old", "v2"), simulated("extra")], *PRUNE, "--atomic", "--timeout", "1s", expect=5)
        self.apply(attached("old", "v3"), *PRUNE, "--atomic", "--timeout", "1s", expect=5)
        self.assertEqual((self.status("old")["spec"]["stages"][0]["program"], self.states("extra")),
                         ("v3", ["retired"]))

    def test_n2033_a_rollback_does_not_pass_for_the_trial_of_a_successor(self):
        self.stop_old_line()
        self.apply(attached("new", "v1"), "--no-wait")
        self.apply([attached("new", "v2"), attached("old", "v2")], "--atomic", "--timeout", "1s", expect=5)
        self.apply(attached("new", "v1"), *PRUNE, "--atomic", "--timeout", "1s", expect=3)
        self.assertNotIn(self.states("old"), (["retiring"], ["retired"]))

    def test_n1985_a_plan_calls_the_rollback_of_a_trial_a_change(self):
        self.stop_old_line()
        self.apply(attached("old", "v2"), "--no-wait")
        self.cluster.cli("plan", "-f", self.file(attached("old", "v1")), expect=1)

    def test_n1660_nothing_is_pruned_for_one_that_is_retired_meanwhile(self):
        command = self.begin_prune(self.new)
        self.cluster.cli("retire", "new")
        code, said = self.outcome(command)
        self.assertEqual(self.states("old"), ["running"])
        self.assertNotEqual(code, 0)
        self.assertNotEqual(said["new"][1], "running")

    def test_n1660_nor_for_one_that_is_edited(self):
        command = self.begin_prune(self.new)
        self.apply({**self.new, "priority": 7})
        self.assertNotEqual(self.outcome(command)[0], 0)
        self.assertEqual(self.states("old"), ["running"])

    def test_n1661_nor_for_one_that_is_revoked_while_another_is_awaited(self):
        command = self.begin_prune(self.new, simulated("early", ["edge-3"]))
        self.cluster.silence("edge-3")
        self.await_state("early", "revoked")
        self.mood("cam-2", "")
        code, said = self.outcome(command)
        self.assertEqual((code, said["early"], said["old"]), (5, ("added", "revoked"), ("kept", "running")))

    def test_n1662_nor_by_a_saved_plan_or_at_a_time(self):
        files = ("-f", self.file(self.new), *PRUNE)
        self.cluster.cli("apply", *files, "--timeout", "1s", expect=5)
        self.cluster.cli("plan", *files, "--save", self.back, expect=1)
        self.cluster.cli("apply", "-f", self.back, "--timeout", "1s", expect=5)
        for command in "plan", "apply":
            done = self.cluster.cli(command, *files, "--at", "+1h", expect=3)
            self.assertIn("no real frame", done.stdout + done.stderr)
        self.assertEqual((self.states("old"), self.timed_parts()), (["running"], []))
        self.mood("cam-2", "")
        self.cluster.cli("apply", "-f", self.back)
        self.assertEqual(self.states("old"), ["retired"])

    def test_n1868_a_stage_that_no_trial_waits_for_holds_no_prune_back(self):
        def spec(first):
            stages = [{"program": name, "wcet_us": 10_000, "out_bytes": 16} for name in (first, "other")]
            return attached("new", first, "cam-2", stages=stages)
        self.attach(("stage", "edge-3", "filter-1"), ("stage", "edge-3", "filter-2"))
        self.mood("edge-3", "skips")
        self.mood("cam-2", "")
        self.apply(spec("filter-1"))
        wait_for(lambda: "filter-1" not in self.status("new")["untested"], "the filter's answer")
        time.sleep(2)  # for the sink to hear of it
        self.apply(spec("filter-2"), *PRUNE, "--timeout", "20s")
        self.assertEqual(self.states("old"), ["retired"])

    def test_n1663_nor_for_one_that_has_been_readmitted(self):
        files = ("-f", self.file(attached("new", "other", "cam-2", readmit=True)), *PRUNE, "--timeout", "1s")
        self.cluster.cli("apply", *files, expect=5)
        self.tell_agent("silence", "edge-2")
        self.await_state("new", "revoked")
        self.tell_agent("restore", "edge-2")
        wait_for(lambda: self.states("new") == ["running"], "its return")
        self.cluster.cli("apply", *files, expect=5)
        self.assertEqual(self.states("old"), ["running"])
