"""What becomes of the rest of a changeover when one of its new programs gives no result."""
import subprocess
import sys
from datetime import datetime, timedelta, timezone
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
        self.cluster = self.start(layout, controllers=1, agents=6, metered=True)
        (self.cluster.folder / "edge-2").write_text("fails")
        self.attach(("stage", "edge-1", "good"), ("stage", "edge-1", "better"), ("stage", "edge-2", "bad"),
                    ("source", "cam-1", "weld"), ("sink", "plc-1", "weld"))
        self.apply([weld("good"), simulated("old", self.large_us), simulated("edited")], expect=0)

    def attach(self, *programs):
        count = len(self.cluster.get("/v1/cluster")["programs"]) + len(programs)
        for arguments in programs:
            child = subprocess.Popen([sys.executable, "-B", Path(__file__).with_name("moody_program.py"),
                                      self.cluster.folder, *arguments], stdout=subprocess.DEVNULL)
            self.addCleanup(child.wait)
            self.addCleanup(child.kill)
        wait_for(lambda: len(self.cluster.get("/v1/cluster")["programs"]) == count, "the programs")

    def apply(self, specs, *options, expect=3):
        done = self.cluster.cli_json("apply", "-f", self.write("chains.json", specs), *options, expect=expect)
        return {result["id"]: result["change"] for result in done["results"]}

    def specs(self):
        statuses = self.cluster.get("/v1/chains")["chains"]
        return {status["id"]: status["spec"] for status in statuses if status["state"] != "retired"}


class ShorterDeadlines(Line):
    def test_plan_and_apply_say_how_many_results_can_wait_for_the_old_spec(self):
        def most_late(command, spec, expect):
            done = self.cluster.cli_json(command, "-f", self.write("weld.json", spec), expect=expect)
            return done["results"][0].get("most_late_results", 0)
        self.assertEqual(most_late("plan", {**weld("better"), "deadline_us": 500_000}, 1), 0)
        # Its results would otherwise come early, and keep none waiting.
        self.assertEqual(most_late("apply", {**weld("good"), "deliver_at_us": 280_000}, 0), 0)
        quick = {**weld("good"), "stages": [], "deadline_us": 100_000}
        most = most_late("plan", quick, 1)
        self.assertIn(most, (3, 4))  # the old path takes about 300 ms, and a period 50 ms
        self.assertIn(f"up to {most} can miss", self.cluster.cli("apply", "-f", self.folder / "weld.json").stderr)
        self.assertEqual(most_late("apply", weld("good"), 0), 0)

        def held_back():
            misses = self.cluster.get("/v1/chains/weld/misses")["misses"]
            return sum(miss["cycles"] for miss in misses if miss["reason"] == "held_back")
        cycles = self.cluster.delivery()["weld"]["cycles"]
        wait_for(lambda: self.cluster.delivery()["weld"]["cycles"] > cycles + 30, "their deadlines")
        # A stall can have cost those very frames on their way.
        wait_for(lambda: held_back() or self.cluster.stalls.may_have_raised_alarms(),
                 "the late results to be listed, with no blame on the sink")
        self.assertLessEqual(held_back(), most)

    def test_the_count_allows_for_results_that_the_old_spec_holds(self):
        """N3061."""
        self.apply([{**weld("good"), "deliver_at_us": 900_000}], expect=0)
        quick = self.write("weld.json", {**weld("good"), "stages": [], "deadline_us": 100_000})
        result, = self.cluster.cli_json("plan", "-f", quick, expect=1)["results"]
        self.assertIn(result["most_late_results"], (15, 16))  # 800 ms later, less a period or a part of one


class FailedTrials(Line):
    def test_nothing_is_pruned_before_the_trial_has_passed(self):
        grants = [grant["id"] for grant in self.cluster.status("old")["grants"]]
        for options, fate in ([], "kept"), (["--no-wait"], "kept"), (["--atomic"], "undone"):
            self.assertEqual(self.apply([weld("bad"), simulated("edited")], *PRUNE, *options),
                             {"weld": "refused", "edited": "unchanged", "old": fate})
            self.assertEqual([grant["id"] for grant in self.cluster.wait_state("old", "running")["grants"]], grants)
            wait_for(lambda: len(self.cluster.status("weld")["grants"]) == 1, "the failed spec to drain")
        self.apply([weld("bad"), simulated("edited")], *PRUNE, "--atomic", "--no-wait", expect=0)
        self.assertEqual([grant["id"] for grant in self.cluster.wait_state("old", "running")["grants"]], grants)
        self.assertEqual(self.apply([weld("better"), simulated("edited")], *PRUNE, "--atomic", expect=0),
                         {"weld": "moved", "edited": "unchanged", "old": "retired"})

    def test_the_metrics_count_a_failed_trial_and_what_is_undone_with_it(self):
        def count(reason):
            series = f'hollowmere_decisions_total{{outcome="refused",reason="{reason}"}} '
            return int(self.cluster.get("/metrics").decode().split(series)[1].split()[0])
        reasons = ("no_result", "undone", "not_upgraded")
        self.assertEqual([count(reason) for reason in reasons], [0, 0, 0])
        self.assertEqual(self.cluster.put(weld("bad"), wait="running", expect=409)["reason"], "no_result")
        self.assertEqual([count(reason) for reason in reasons], [1, 0, 0])
        wait_for(lambda: len(self.cluster.status("weld")["grants"]) == 1, "the failed spec to drain")
        changes = [{"op": "put", "chain": spec} for spec in (weld("bad"), simulated("new"))]
        answer = self.cluster.call("POST", "/v1/changeovers?wait=running", {"atomic": True, "changes": changes},
                                   expect=409)  # N1546
        self.assertEqual((answer["reason"], answer["id"], answer["change"]), ("no_result", "weld", 0))
        self.assertEqual([result["reason"] for result in answer["results"]], ["no_result", "undone"])
        self.assertEqual([count(reason) for reason in reasons], [1, 1, 0])

    def test_nothing_is_pruned_for_a_successor_with_a_new_id_that_gives_no_result(self):
        specs = [{**weld("bad"), "id": "next"}, simulated("old", self.large_us), simulated("edited")]
        done = self.apply(specs, *PRUNE, "--no-wait", "--timeout", "1s", expect=5)
        self.assertEqual((done["next"], done["weld"]), ("added", "kept"))
        self.assertEqual(self.apply(specs, *PRUNE, "--no-wait", "--timeout", "1s", expect=5)["weld"], "kept")
        self.assertEqual(self.apply(specs, *PRUNE, "--atomic", "--timeout", "1s", expect=5)["weld"], "kept")
        self.assertIn("weld", self.specs())

    def test_an_atomic_prune_stops_no_chain_for_a_successor_that_is_not_ready(self):
        specs = [{**weld("bad"), "id": "next"}, simulated("old", self.large_us), simulated("edited")]
        for _ in range(2):
            self.apply(specs, *PRUNE, "--atomic", "--timeout", "1s", expect=5)
            [change] = self.cluster.get("/v1/changes?limit=0")["changes"]
            self.assertEqual((change["state"], sorted(change["chains"])), ("preparing", ["next", "weld"]))
        on_time = self.cluster.delivery()["weld"]["on_time"]
        wait_for(lambda: self.cluster.delivery()["weld"]["on_time"] > on_time + 15, "the old chain to run on")
        status = self.cluster.status("weld")
        self.assertEqual((status["state"], status["retiring"], status["applied"]["by"]), ("running", True, "admin"))
        self.cluster.cli("cancel", "--id", change["id"])
        self.assertNotIn("retiring", self.cluster.wait_state("weld", "running"))

    def test_nothing_is_pruned_for_a_successor_with_other_ends_that_lacks_its_programs(self):
        successor = {**weld("good"), "id": "next", "source": "cam-2", "sink": "cam-2"}
        for _ in range(2):
            changes = self.apply([successor, simulated("edited")], *PRUNE, "--timeout", "1s", expect=5)
            self.assertEqual((changes["weld"], changes["old"]), ("kept", "kept"))
        self.attach(("source", "cam-2", "next"), ("sink", "cam-2", "next"))
        self.assertEqual(self.apply([successor, simulated("edited")], *PRUNE, expect=0)["weld"], "retired")
        self.assertNotIn("successor", self.cluster.status("next"))

    def start_fragile_successor(self):
        (self.cluster.folder / "edge-3").write_text("crashes")
        self.attach(("stage", "edge-3", "fragile"), ("source", "cam-1", "next"), ("sink", "plc-1", "next"))
        return {**weld("fragile"), "id": "next"}

    def test_nothing_is_pruned_for_a_successor_whose_model_crashes(self):
        specs = [self.start_fragile_successor(), simulated("old", self.large_us), simulated("edited")]
        self.assertEqual(self.apply(specs, *PRUNE, expect=5)["weld"], "kept")
        self.assertEqual(self.cluster.status("next")["state"], "revoked")

    def test_a_retire_is_taken_back_for_a_successor_whose_model_crashes(self):
        changes = [{"op": "retire", "id": "weld"}, {"op": "put", "chain": self.start_fragile_successor()}]
        self.assertEqual(self.apply({"atomic": True, "changes": changes}), {"weld": "undone", "next": "refused"})
        self.assertEqual(self.cluster.status("weld")["state"], "running")

    def test_a_chain_that_was_pruned_for_its_successors_room_comes_back(self):
        (self.cluster.folder / "edge-3").write_text("fails")
        self.attach(("stage", "edge-3", "large"), ("source", "cam-1", "next"), ("sink", "plc-1", "next"))
        stages = [{"program": "large", "wcet_us": self.large_us, "out_bytes": 16}]
        successor = {**weld("large"), "id": "next", "stages": stages}
        changes = self.apply([weld("good"), successor, simulated("edited")], *PRUNE)
        self.assertEqual((changes["next"], changes["old"]), ("refused", "undone"))
        self.cluster.wait_state("old", "running")

    def test_a_timed_change_says_that_its_camera_has_no_program(self):
        def kinds():
            return [problem["kind"] for problem in self.cluster.get("/v1/cluster")["attention"]]
        file = self.write("later.json", {**weld("good"), "source": "cam-2"})
        self.assertIn("has no program", self.cluster.cli("apply", "-f", file, "--at", "+1h").stderr)
        self.assertIn("timed_change_without_program", kinds())
        self.assertEqual(self.cluster.get("/v1/changeovers")["changeovers"][0]["not_ready"], ["weld"])
        self.attach(("source", "cam-2", "weld"))
        self.assertNotIn("timed_change_without_program", kinds())
        self.assertEqual(self.cluster.get("/v1/changeovers")["changeovers"][0]["not_ready"], [])

    def test_a_saved_plan_keeps_a_pruned_chains_room_until_the_trial_has_passed(self):
        grants = [grant["id"] for grant in self.cluster.status("old")["grants"]]
        plan = self.folder / "saved.plan"
        self.cluster.cli("plan", "-f", self.write("new.json", [weld("bad"), simulated("edited")]), *PRUNE,
                         "--save", plan, expect=1)
        self.assertEqual(self.apply(plan.read_text())["old"], "undone")
        self.assertEqual([grant["id"] for grant in self.cluster.status("old")["grants"]], grants)

    def test_an_unchanged_chain_that_lacks_its_camera_holds_no_prune_back(self):
        idle = {**weld("good"), "id": "idle", "source": "cam-2"}
        self.cluster.put(idle)
        changes = self.apply([weld("good"), idle, simulated("edited")], *PRUNE, "--timeout", "1s", expect=5)
        self.assertEqual(changes["old"], "retired")
        self.assertEqual(self.apply([idle, simulated("edited")], *PRUNE, "--no-wait", expect=0)["weld"], "retired")

    def test_an_atomic_changeover_is_taken_back_whole(self):
        before = self.specs()
        changeover = [weld("bad"), simulated("edited", priority=7), simulated("new", self.large_us)]
        self.assertEqual(self.apply(changeover, *PRUNE, "--atomic"),
                         {"weld": "refused", "edited": "undone", "new": "undone", "old": "undone"})
        self.assertEqual(self.specs(), before)
        self.cluster.wait_state("old", "running")

    def test_a_broken_model_that_has_interrupted_its_chain_is_taken_back(self):
        before = self.specs()
        changes = [{"op": "retire", "id": "weld"}, {"op": "put", "chain": weld("bad"), "interrupt": True},
                   {"op": "put", "chain": simulated("edited", priority=7)}]
        self.assertEqual(self.apply({"atomic": True, "changes": changes}), {"weld": "refused", "edited": "undone"})
        self.assertEqual(self.specs(), before)
        self.assertEqual(self.cluster.status("weld")["state"], "running")


class WithNoCommandToWatch(Line):
    def send(self, *puts, **more):
        changes = [{"op": "retire", "id": "old"}] + [{"op": "put", "chain": spec} for spec in puts]
        self.cluster.call("POST", "/v1/changeovers", {"atomic": True, "changes": changes, **more})

    def await_untested_trial(self):
        wait_for(lambda: "untested" in [one["kind"] for one in self.cluster.get("/v1/cluster")["attention"]],
                 "the trial to need attention")
        self.cluster.cli("status", expect=1)

    def await_specs(self, specs):
        wait_for(lambda: "failed_change" in self.cluster.status("old"), "the undo")
        self.assertEqual(self.specs(), specs)
        for name in specs:
            self.cluster.wait_state(name, "running")
        self.cluster.verify()

    def test_an_atomic_changeover_is_taken_back_whole(self):
        before = self.specs()
        self.send(weld("bad"), simulated("edited", priority=7), simulated("new", self.large_us))
        self.await_specs(before)
        reasons = {name: self.cluster.status(name)["failed_change"]["reason"] for name in [*before, "new"]}
        self.assertEqual(reasons, {"weld": "no_result", "old": "undone", "edited": "undone", "new": "undone"})
        self.assertNotIn("refused", self.cluster.cli("history").stdout)

    def test_a_chain_that_took_the_retired_room_is_interrupted_to_give_it_back(self):
        before = self.specs()
        self.send(weld("bad"), simulated("edited", self.large_us))
        self.await_specs(before)

    def test_a_timed_changeover_is_taken_back_but_not_another_at_its_time(self):
        before = self.specs()
        at = (datetime.now(timezone.utc) + timedelta(seconds=15 if harness.SANITIZED else 5)).isoformat()
        self.send(weld("bad"), at=at)
        other = simulated("edited", priority=7)
        self.cluster.call("POST", "/v1/changeovers", {"at": at, "changes": [{"op": "put", "chain": other}]})
        self.await_specs({**before, "edited": self.cluster.status("edited")["next"]["spec"]})

    def test_nobody_gets_a_retired_chains_room_until_the_commit(self):
        (self.cluster.folder / "cam-1").write_text("skips")
        self.send(weld("better"))
        self.await_untested_trial()
        self.cluster.put(simulated("thief", self.large_us), expect=409)
        self.cluster.cli("commit", self.cluster.status("old")["change_id"])
        wait_for(lambda: not self.cluster.status("old")["grants"], "the retired chain to drain")
        self.cluster.put(simulated("thief", self.large_us))

    def test_a_changeover_is_taken_back_whole_after_a_trial_that_has_waited_for_frames(self):
        (self.cluster.folder / "cam-1").write_text("skips")
        before = self.specs()
        self.send(weld("bad"), simulated("edited", priority=7))
        self.await_untested_trial()
        self.cluster.put(simulated("thief", self.large_us), expect=409, make_room="true")
        (self.cluster.folder / "cam-1").unlink()
        self.await_specs(before)
