"""What becomes of the rest of a changeover when one of its new programs gives no result."""
import subprocess
import sys
from pathlib import Path

import harness
from harness import wait_for
from test_real_frames import plant

LINE = {"line": "4"}
PRUNE = ("--prune", "-l", "line=4")


def weld(program):
    return harness.chain("weld", attached=True, bytes=100, deadline_us=1_000_000, labels=LINE,
                         stages=[{"program": program, "wcet_us": 10_000, "out_bytes": 16}])


def simulated(name, wcet_us=1000, **fields):
    return harness.chain(name, wcet_us, ["edge-3"], source="cam-2", deadline_us=1_000_000, labels=LINE, **fields)


class Line(harness.TestCase):
    def setUp(self):
        super().setUp()
        layout = plant()
        next(node for node in layout["nodes"] if node["id"] == "edge-3")["lanes"] = 1
        self.large_us = layout["cycle_us"] * 3 // 5
        self.cluster = self.start(layout, controllers=1, agents=6)
        (self.cluster.folder / "edge-2").write_text("fails")
        for arguments in (("stage", "edge-1", "good"), ("stage", "edge-1", "better"), ("stage", "edge-2", "bad"),
                          ("source", "cam-1", "weld"), ("sink", "plc-1", "weld")):
            child = subprocess.Popen([sys.executable, "-B", Path(__file__).with_name("moody_program.py"),
                                      self.cluster.folder, *arguments], stdout=subprocess.DEVNULL)
            self.addCleanup(child.wait)
            self.addCleanup(child.kill)
        wait_for(lambda: len(self.cluster.get("/v1/cluster")["programs"]) == 5, "the programs")
        self.apply([weld("good"), simulated("old", self.large_us), simulated("edited")], expect=0)

    def apply(self, specs, *options, expect=3):
        done = self.cluster.cli_json("apply", "-f", self.write("chains.json", specs), *options, expect=expect)
        return {result["id"]: result["change"] for result in done["results"]}

    def specs(self):
        statuses = self.cluster.get("/v1/chains")["chains"]
        return {status["id"]: status["spec"] for status in statuses if status["state"] != "retired"}


class FailedTrials(Line):
    def test_nothing_is_pruned_before_the_trial_has_passed(self):
        grants = [grant["id"] for grant in self.cluster.status("old")["grants"]]
        for options in ([], ["--no-wait"], ["--atomic"], ["--atomic", "--no-wait"]):
            self.assertEqual(self.apply([weld("bad"), simulated("edited")], *PRUNE, *options),
                             {"weld": "refused", "edited": "unchanged", "old": "kept"})
            self.assertEqual([grant["id"] for grant in self.cluster.status("old")["grants"]], grants)
            wait_for(lambda: len(self.cluster.status("weld")["grants"]) == 1, "the failed spec to drain")
        self.assertEqual(self.apply([weld("better"), simulated("edited")], *PRUNE, "--atomic", expect=0),
                         {"weld": "moved", "edited": "unchanged", "old": "retired"})

    def test_nothing_is_pruned_for_a_successor_with_a_new_id_that_gives_no_result(self):
        for number, option in enumerate(("--atomic", "--no-wait")):
            name = f"next-{number}"
            specs = [{**weld("bad"), "id": name}, simulated("old", self.large_us), simulated("edited")]
            done = self.apply(specs, *PRUNE, option, "--timeout", "1s", expect=5)
            self.assertEqual((done[name], done["weld"]), ("added", "kept"))
            self.assertEqual(self.apply(specs, *PRUNE, option, "--timeout", "1s", expect=5)["weld"], "kept")
            self.assertIn("weld", self.specs())
            self.cluster.cli("retire", name)

    def test_an_unchanged_chain_that_lacks_its_camera_holds_no_prune_back(self):
        idle = {**weld("good"), "id": "idle", "source": "cam-2"}
        self.cluster.put(idle)
        changes = self.apply([weld("good"), idle, simulated("edited")], *PRUNE, "--timeout", "1s", expect=5)
        self.assertEqual(changes["old"], "retired")

    def test_an_atomic_changeover_is_taken_back_whole(self):
        before = self.specs()
        changeover = [weld("bad"), simulated("edited", priority=7), simulated("new", self.large_us)]
        self.assertEqual(self.apply(changeover, *PRUNE, "--atomic"),
                         {"weld": "refused", "edited": "undone", "new": "undone", "old": "undone"})
        self.assertEqual(self.specs(), before)
        self.assertEqual(self.cluster.status("old")["state"], "running")
