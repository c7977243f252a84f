"""Programs that stay attached and do not do their work."""
import json
import subprocess
import sys
from pathlib import Path

import harness
from harness import edge_nodes, wait_for
from test_agent import ask
from test_real_frames import PERIOD_US, plant


def chain(name="c", **fields):
    return harness.chain(name, attached=True, bytes=100, deadline_us=1_000_000,
                         stages=[{"program": "model", "wcet_us": 10_000, "out_bytes": 16}], **fields)


class Programs(harness.TestCase):
    def begin(self, edges=("edge-1", "edge-2", "edge-3"), agents=6, **fields):
        """Returns the node that runs the stage. With one agent, no false alarm can move the chain."""
        self.cluster = self.start(plant(), controllers=1, agents=agents)
        self.log = self.folder / "sink.jsonl"
        self.stages = {node: self.program("stage", node, "model") for node in edges}
        self.program("source", "cam-1", "c")
        self.program("sink", "plc-1", "c", stdout=self.enterContext(self.log.open("w")))
        wait_for(lambda: len(self.cluster.get("/v1/cluster")["programs"]) == len(edges) + 2, "the programs")
        self.cluster.put(chain(**fields), wait="running")
        wait_for(lambda: all(one["phase"] == "active" for one in self.cluster.status("c").get("fallbacks", [])))
        self.hear(None)
        return edge_nodes(self.cluster.status("c"))[0]

    def program(self, *arguments, **options):
        script = Path(__file__).with_name("moody_program.py")
        child = subprocess.Popen([sys.executable, "-B", script, self.cluster.folder, *arguments], **options)
        self.addCleanup(child.wait)
        self.addCleanup(child.kill)
        return child

    def set_mood(self, node, mood):
        (self.cluster.folder / node).write_text(mood)

    def heard(self):
        return [json.loads(line) for line in self.log.read_text().split("\n")[:-1]]

    def hear(self, cause, count=3):
        """Returns the next results with that cause."""
        before = len(self.heard())

        def enough():
            results = [result for result in self.heard()[before:] if result["cause"] == cause]
            return len(results) >= count and results
        return wait_for(enough, f"results with the cause {cause}")

    def await_problem(self, kind, names):
        def names_now():
            return [one["names"] for one in self.cluster.get("/v1/cluster")["attention"] if one["kind"] == kind]
        wait_for(lambda: names_now() == ([names] if names else []), f"{kind} to name {names}")

    def story(self, kind):
        return [entry for entry in self.cluster.get("/v1/history?chain=c")["entries"] if entry["kind"] == kind]

    def await_leaving(self, node):
        def has_left():
            status = self.cluster.status("c")
            return status["state"] == "running" and node not in edge_nodes(status)
        wait_for(has_left, f"the chain to leave {node}")
        self.assertNotEqual(self.hear(None)[-1]["node"], node)
        self.assertEqual([entry for entry in self.story("displaced") if entry["state"] == "revoked"], [])

    def fail_a_trial_behind_the_cameras_back(self):
        """Its agent is cut off from the controllers once it has switched to the new spec."""
        [new] = {"edge-1", "edge-2"} - {self.begin(edges=("edge-1", "edge-2"))}
        self.set_mood("cam-1", "skips")  # which keeps the trial open
        self.hear("nothing")
        spec = chain()
        spec["stages"][0]["on"] = [new]
        self.cluster.put(spec)
        self.hear("nothing", count=20)
        ask(self.cluster.agent("cell"), '{"op": "cut"}')
        self.cluster.kill(self.cluster.agent(new))
        self.set_mood("cam-1", "")
        wait_for(lambda: "failed_change" in self.cluster.status("c"), "the trial's end")
        wait_for(lambda: self.cluster.get("/v1/nodes/cam-1")["condition"] != "healthy", "the agent to be missed")


class SickPrograms(Programs):
    def test_a_chain_whose_trial_is_taken_back_has_frames_and_runs_once_its_camera_has_confirmed(self):
        self.fail_a_trial_behind_the_cameras_back()
        self.hear(None)  # Its neighbours have told it.
        status = self.cluster.status("c")
        self.assertEqual((status["state"], status["unconfirmed"]), ("admitted", ["cam-1"]))
        ask(self.cluster.agent("cell"), '{"op": "restore"}')
        self.cluster.wait_state("c", "running")
        self.hear(None)

    def test_a_stage_that_begins_to_fail_just_before_a_trial_is_left_after_it(self):
        old = self.begin()
        new, sound = sorted({"edge-1", "edge-2", "edge-3"} - {old})
        self.set_mood(new, "fails")
        spec = chain()
        spec["stages"][0]["on"] = [new]
        self.cluster.put(spec)
        self.set_mood(old, "fails")
        wait_for(lambda: "failed_change" in self.cluster.status("c"), "the trial's end")
        self.await_leaving(old)
        self.assertEqual(self.hear(None)[-1]["node"], sound)

    def test_a_trial_that_waits_for_a_frame_gives_way_to_a_newer_put(self):
        self.begin()
        self.set_mood("cam-1", "skips")
        self.hear("nothing")
        for size in (200, 300):
            self.cluster.put(chain() | {"bytes": size})
            self.hear("nothing", count=10)
            self.assertEqual(self.cluster.status("c")["state"], "admitted")
        self.set_mood("cam-1", "")
        wait_for(lambda: self.cluster.status("c")["state"] == "running", "the trial's end")
        self.assertEqual(self.cluster.status("c")["spec"]["bytes"], 300)

    def test_a_chain_leaves_a_stage_that_fails_overruns_or_hangs(self):
        node = self.begin()
        self.assertEqual({(one["program"], one["node"]) for one in self.hear(None)}, {("model", node)})
        for mood, kind in (("fails", "failing"), ("overruns", "failing"), ("hangs", "hung")):
            self.set_mood(node, mood)
            self.await_leaving(node)
            self.await_problem(kind, [f"model on {node}"])
            self.assertEqual(self.story("interrupted")[-1]["parts"]["nodes"], [node])
            self.set_mood(node, "")
            self.stages[node].kill()
            self.stages[node] = self.program("stage", node, "model")
            self.await_problem(kind, [])
            node = edge_nodes(self.cluster.status("c"))[0]
        self.assertIn("has failed or overrun on every frame since", self.cluster.cli("history").stdout)

    def test_a_protected_chain_goes_on_and_then_says_that_it_has_no_protection(self):
        node = self.begin(edges=("edge-1", "edge-2"), protection="edge")
        first = len(self.heard())
        self.set_mood(node, "fails")
        self.await_leaving(node)
        self.assertTrue(self.cluster.status("c")["protection_missing"])
        print("periods without a result:", sum(one["cause"] is not None for one in self.heard()[first:]))

    def test_a_chain_finds_the_one_sound_stage_of_three(self):
        node = self.begin()
        tried_first, sound = sorted(set(self.stages) - {node})
        for sick in (tried_first, node):
            self.set_mood(sick, "fails")
        wait_for(lambda: edge_nodes(self.cluster.status("c")) == [sound], "the move", timeout=20)
        self.assertEqual(self.hear(None)[-1]["node"], sound)

    def test_frames_that_fail_everywhere_move_nothing(self):
        node = self.begin(agents=1)
        self.set_mood("cam-1", "spoils")
        self.await_problem("failing_frames", ["c"])
        self.assertEqual({one["program"] for one in self.hear("failed", 40)}, {"model"})
        self.set_mood("cam-1", "")
        self.await_problem("failing_frames", [])
        self.assertEqual({one["node"] for one in self.hear(None)}, {node})
        self.await_problem("failing", [])
        self.assertEqual([entry for entry in self.cluster.get("/v1/history")["entries"]
                          if "state" in entry and "program" in entry], [])
        self.assertGreater(self.story("resumed")[-1]["lasted_us"], 39 * PERIOD_US)

    def test_only_the_chain_that_a_stage_fails_on_leaves_it(self):
        node = self.begin(edges=("edge-1", "edge-2"))
        self.program("source", "cam-2", "d")
        self.program("sink", "cam-2", "d", stdout=self.enterContext((self.folder / "d.jsonl").open("w")))
        other = chain("d", source="cam-2", sink="cam-2")
        other["stages"][0]["on"] = [node]
        self.cluster.put(other, wait="running")
        self.set_mood(node, "fails c")
        self.await_leaving(node)
        self.assertEqual(edge_nodes(self.cluster.wait_state("d", "running")), [node])
        blamed = [one for one in self.cluster.get("/v1/history?chain=d")["entries"] if "program" in one]
        self.log = self.folder / "d.jsonl"
        self.hear(None)
        # On a busy machine the stage can overrun on this chain's frames, and then it has failed both chains.
        self.assertTrue(not blamed or "overran" in [one["cause"] for one in self.heard()], blamed)

    def test_a_source_or_a_sink_that_hangs_is_named_and_dated(self):
        self.begin(edges=("edge-1",))
        for role, node in (("source", "cam-1"), ("sink", "plc-1")):
            missed = self.cluster.delivery()["c"]["missed"].get("overran", 0)
            self.set_mood(node, "hangs")
            self.await_problem("hung", [f"the {role} of c on {node}"])
            self.cluster.cli("status", expect=1)
            wait_for(lambda: self.cluster.delivery()["c"]["missed"].get("overran", 0) > missed + 10, "the misses")
            self.set_mood(node, "")
            resumed, = wait_for(lambda: [entry for entry in self.story("resumed") if entry["role"] == role][:1])
            self.assertGreaterEqual(resumed["lasted_us"], 1_000_000)
        self.hear(None)
        heard = self.heard()
        self.assertGreater(sum(one["cause"] == "late" for one in heard), 10)
        self.assertEqual([one["instance"] for one in heard], sorted({one["instance"] for one in heard}))
        self.assertIn("the sink on plc-1 has not answered since", self.cluster.cli("history", "c").stdout)

    def test_a_source_with_nothing_to_send_is_not_failing(self):
        self.begin(edges=("edge-1",))
        self.set_mood("cam-1", "skips")
        self.hear("nothing", 2)
        before = self.cluster.delivery()["c"]["on_time"]
        wait_for(lambda: self.cluster.delivery()["c"]["on_time"] > before + 40, "cycles to count as good")
        self.assertEqual(self.cluster.delivery()["c"]["missed"].get("failed", 0), 0)

    def test_a_dead_spare_needs_attention_and_what_no_chain_wants_is_forgotten(self):
        spare, = {"edge-1", "edge-2"} - {self.begin(edges=("edge-1", "edge-2"))}

        def listed():
            return {one["name"] for one in self.cluster.get("/v1/cluster")["programs"]}
        passing = self.program("stage", spare, "passing")
        wait_for(lambda: "passing" in listed(), "it to attach")
        passing.kill()
        self.stages[spare].kill()
        self.await_problem("gone", [f"model on {spare}"])
        wait_for(lambda: listed() == {"c", "model"}, "it to be forgotten", timeout=30)
        self.cluster.cli("cordon", spare)
        self.await_problem("gone", [])
