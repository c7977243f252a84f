"""Frames that crash or hang a model, and models that crash by themselves, with and without a supervisor."""
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import harness
from harness import edge_nodes, wait_for

SUPERVISOR = ["sh", "-c", 'for round in $(seq 1000); do "$@"; sleep 0.1; done', "-"]


class CrashingPrograms(harness.TestCase):
    def begin(self, edges, homes, supervised=False, period_us=100_000, spare_edges=0):
        """Starts the model on so many nodes, and the chain cN on the node homes[N]."""
        layout = harness.plant(edges + spare_edges, cycle_us=period_us, slot_us=500,
                               jitter={"host": {"table": [[40_000, 0]]}})
        for part in layout["links"] + [node for node in layout["nodes"] if node["kind"] == "edge"]:
            part["jitter"] = "host"
        self.cluster = self.start(layout, controllers=1, agents=1)
        nodes = [f"edge-{number + 1}" for number in range(edges)]
        for node in nodes:
            self.program("stage", node, "model", supervised=supervised)
        names = [f"c{number}" for number in range(len(homes))]
        for name in names:
            self.program("source", "cam-1", name)
            self.program("sink", "plc-1", name, stdout=self.enterContext((self.folder / name).open("w")))
        wait_for(lambda: len(self.cluster.get("/v1/cluster")["programs"]) == edges + 2 * len(homes), "the programs")
        for name, home in zip(names, homes):
            self.cluster.cli("cordon", *nodes)
            self.cluster.cli("uncordon", f"edge-{home}")
            stage = {"program": "model", "wcet_us": 10_000, "out_bytes": 16}
            self.cluster.put(harness.chain(name, attached=True, bytes=100, deadline_us=1_000_000, stages=[stage]),
                             wait="running")
        self.cluster.cli("uncordon", *nodes)

    def program(self, *arguments, supervised=False, **options):
        argv = [sys.executable, "-B", Path(__file__).with_name("moody_program.py"), self.cluster.folder, *arguments]
        child = subprocess.Popen(SUPERVISOR + argv if supervised else argv, start_new_session=True, **options)
        self.addCleanup(child.wait)
        self.addCleanup(os.killpg, child.pid, signal.SIGKILL)
        return child

    def set_mood(self, node, mood):
        (self.cluster.folder / node).write_text(mood)

    def next_causes(self, name, count):
        def causes():
            return [json.loads(line)["cause"] for line in (self.folder / name).read_text().split("\n")[:-1]]
        before = len(causes())
        wait_for(lambda: len(causes()) >= before + count, f"the sink of {name} to hear something", timeout=20)
        return causes()[before:before + count]

    def copies(self):
        return sum(one["processes"] for one in self.cluster.get("/v1/cluster")["programs"] if one["role"] == "stage")

    def attention(self):
        return [problem["kind"] for problem in self.cluster.get("/v1/cluster")["attention"]]

    def check_that_others_survive(self, mood, edges, copies):
        self.begin(edges, range(1, edges + 1))
        self.set_mood("cam-1", f"{mood} c0")
        status = self.cluster.wait_state("c0", "revoked")
        self.assertGreaterEqual(self.copies(), copies)
        self.assertIn("has died on this chain's frames", status["message"])
        for number in range(1, edges):
            wait_for(lambda: None in self.next_causes(f"c{number}", 1), "a result")

    def test_frames_that_crash_the_model_are_stopped_after_two_nodes(self):
        self.check_that_others_survive("kills", edges=4, copies=2)

    def test_they_never_get_the_last_copy_that_another_chain_uses(self):
        self.check_that_others_survive("kills", edges=2, copies=1)

    def test_nor_do_frames_that_hang_it(self):
        self.check_that_others_survive("jams", edges=2, copies=1)

    def test_a_model_that_is_killed_with_a_frame_in_hand_leaves_its_chain_the_last_copy(self):
        """U5"""
        self.begin(2, [1, 2])
        self.set_mood("edge-1", "is killed")
        wait_for(lambda: self.copies() == 1, "the loss of one copy")
        wait_for(lambda: self.next_causes("c0", 15) == [None] * 15, "results from the other", timeout=20)
        self.assertEqual(edge_nodes(self.cluster.status("c0")), ["edge-2"])

    def test_a_recipe_that_crashes_the_model_leaves_its_other_copy_to_the_old_recipe(self):
        self.begin(2, [1])
        recipe = {**self.cluster.status("c0")["spec"], "params": {"kills": True}}
        refusal = self.cluster.put(recipe, wait="running", expect=409)
        self.assertEqual(self.copies(), 1)
        self.assertIn("its last copy is kept for the old spec", refusal["message"])
        wait_for(lambda: self.next_causes("c0", 3) == [None] * 3, "the old recipe's results")
        self.assertEqual(self.copies(), 1)

    def check_that_a_fallback_is_spared(self, harm):
        """N1130"""
        self.begin(2, [1])
        protected = {**self.cluster.status("c0")["spec"], "protection": "edge"}
        self.cluster.put(protected, wait="running")
        self.cluster.put({**protected, "params": {harm: True}}, wait="running", expect=409)
        wait_for(lambda: self.copies() == 1, "the loss of one copy")
        wait_for(lambda: self.next_causes("c0", 15) == [None] * 15, "the old recipe's results", timeout=20)
        self.assertEqual(self.copies(), 1)

    def test_so_does_a_protected_chains_recipe(self):
        self.check_that_a_fallback_is_spared("kills")

    def test_so_does_a_protected_chains_recipe_that_hangs_the_model(self):
        self.check_that_a_fallback_is_spared("jams")

    def test_a_new_protected_chain_whose_recipe_hangs_the_model_leaves_a_copy_to_the_others(self):
        """N1130. It is admitted only beside a third copy, which has gone before its first frame."""
        self.begin(2, [1, 2], spare_edges=1)
        spec = {**self.cluster.status("c0")["spec"], "protection": "edge", "params": {"jams": True}}
        self.cluster.cli("retire", "c0")
        for query in ({"dry_run": "true"}, {}):
            self.assertIn("start two processes on each node", self.cluster.put(spec, expect=409, **query)["message"])
        self.cluster.cli("cordon", "edge-3")
        third = self.program("stage", "edge-3", "model")
        wait_for(lambda: self.copies() == 3, "the third copy")
        self.set_mood("cam-1", "skips")
        self.cluster.put(spec)
        third.terminate()
        wait_for(lambda: "sharing_last_processes" in self.attention(), "the status to name the chain")
        self.set_mood("cam-1", "")
        self.cluster.wait_state("c0", "revoked")
        wait_for(lambda: self.next_causes("c1", 15) == [None] * 15, "the other chain's results", timeout=20)
        self.assertEqual(self.copies(), 1)

    def test_they_are_kept_from_an_only_copy_that_is_restarted(self):
        self.begin(1, [1, 1], supervised=True)
        self.set_mood("cam-1", "kills c0")
        wait_for(lambda: self.cluster.status("c0").get("reason") == "failing", "the chain to say so", timeout=20)
        self.assertEqual(self.next_causes("c1", 10).count("absent"), 0)
        self.set_mood("cam-1", "")
        self.assertNotIn("reason", self.cluster.wait_state("c0", "running"))
        self.assertIn(None, self.next_causes("c0", 5))

    def check_that_a_crash_loop_is_left(self, mood):
        """The model is back before the next frame, so before any repair could have started."""
        self.begin(2, [1], supervised=True, period_us=500_000)
        self.set_mood("edge-1", mood)

        def has_moved():
            status = self.cluster.status("c0")
            return status["state"] == "running" and edge_nodes(status) == ["edge-2"]
        wait_for(has_moved, "the move", timeout=20)
        self.assertEqual({"absent", "failed"} & set(self.next_causes("c0", 4)[1:]), set())

    def test_a_chain_leaves_a_model_that_crashes_on_every_frame(self):
        self.check_that_a_crash_loop_is_left("crashes")

    def test_a_chain_leaves_a_model_that_gives_up_and_exits(self):
        self.check_that_a_crash_loop_is_left("quits")

    def test_a_chain_whose_only_stage_or_whose_source_fails_every_frame_says_so_until_a_result_comes(self):
        self.begin(1, [1])
        grants = self.cluster.status("c0")["grants"]
        for node in ("edge-1", "cam-1"):
            self.set_mood(node, "fails")
            wait_for(lambda: self.cluster.status("c0")["state"] == "admitted", "the chain to say so", timeout=20)
            status = self.cluster.status("c0")
            self.assertEqual((status["reason"], status["grants"]), ("failing", grants))
            self.assertIn("whose sinks hear only failures", self.cluster.cli("status", expect=1).stdout)
            self.cluster.verify()
            self.set_mood(node, "")
            self.cluster.wait_state("c0", "running")
