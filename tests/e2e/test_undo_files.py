"""An undo file puts back what ran, and neither it nor a saved plan harms a timed change."""
import json
import unittest

import harness
import lines
from harness import wait_for
from lines import PRUNE, attached, simulated
from test_timed import in_seconds


class OnALine(lines.Line):
    def put_back(self):
        self.cluster.cli("apply", "-f", self.back)
        self.assertEqual(self.status("old")["spec"]["stages"][0]["program"], "v1")
        self.assertEqual(self.states("old"), ["running"])
        self.assertIn(self.states("new"), (["retired"], [None]))

    def run_twice(self, *options):
        command = ("apply", "-f", self.file(self.new), *PRUNE, "--undo", self.back, *options)
        self.cluster.cli(*command, "--timeout", "2s", expect=5)
        self.cluster.cli(*command, "--timeout", "1s", expect=5)
        self.mood("cam-2", "")
        self.cluster.cli(*command)
        self.assertEqual(self.states("old"), ["retired"])
        self.put_back()

    def test_n1668_a_second_run_keeps_all_of_the_first(self):
        self.run_twice()

    def test_n1668_so_does_one_of_an_atomic_changeover(self):
        self.new["stages"][0]["startup_us"] = 6_000_000
        self.run_twice("--atomic")

    def test_n1669_an_interrupting_swap_is_undone(self):
        self.mood("cam-2", "")

        def large(spec):
            return {**spec, "stages": [{**spec["stages"][0], "memory_mb": 6000}]}
        self.apply(large(attached("old", "v1")))
        self.apply(large(self.new), *PRUNE, "--atomic", "--interrupt", "--undo", self.back)
        self.put_back()

    def test_n1866_but_none_is_interrupted_if_another_place_is_free(self):
        def large(spec):
            return {**spec, "stages": [{**spec["stages"][0], "memory_mb": 6000}]}
        self.mood("cam-2", "")
        self.apply(large(attached("old", "v1")))
        self.apply([{"op": "retire", "id": "old"}, large(self.new)], "--undo", self.back)
        self.attach(("stage", "edge-3", "v1"))
        self.put_back()
        self.assertEqual([one for one in self.cluster.get("/v1/changes")["changes"] if one.get("interrupts")], [])

    def test_n1671_the_undo_of_a_correction_has_the_spec_that_ran(self):
        self.stop_old_line()
        self.apply(attached("old", "v2"), "--no-wait")
        self.apply(attached("old", "v3"), "--undo", self.back, "--no-wait")
        self.mood("cam-1", "")
        wait_for(lambda: "change_id" not in self.status("old"), "the commit")
        self.put_back()

    def test_n1671_also_if_the_mistake_has_interrupted_it(self):
        self.undo_interruptions("v2")

    def test_n1671_and_after_corrections_that_had_no_undo(self):
        self.undo_interruptions("v2", "v3", "v2")

    def undo_interruptions(self, *mistakes):
        def large(program):
            spec = attached("old", program)
            return {**spec, "stages": [{**spec["stages"][0], "memory_mb": 6000}]}
        self.apply(large("v1"))
        self.stop_old_line()
        for program in mistakes:
            self.apply(large(program), "--interrupt", "--no-wait", "--timeout", "1s", expect=None)
            self.assertEqual(self.model(), program)
            self.assertTrue(self.cluster.get(f"/v1/changes/{self.status('old')['change_id']}")["interrupts"])
        self.apply(large("v3"), "--interrupt", "--undo", self.back, "--no-wait", "--timeout", "1s", expect=None)
        self.mood("cam-1", "")
        wait_for(lambda: "change_id" not in self.status("old"), "the commit")
        self.put_back()

    def test_n2103_a_recipe_that_crashes_its_model_is_taken_back_when_that_has_restarted(self):
        def filling(**fields):
            return attached("old", "v1", wcet_us=30_000, **fields)
        self.apply(filling(release_us=0), "--interrupt")
        wait_for(lambda: "change_id" not in self.status("old"), "the commit")
        command = self.begin("apply", "-f", self.file(filling(release_us=25_000, params={"kills": 1})), "--interrupt")
        self.assertTrue(any("put the old specs back" in line for line in command.stderr))
        self.start_program("stage", "edge-1", "v1")
        self.assertEqual(self.outcome(command)[0], 3)
        self.assertNotIn("params", self.status("old")["spec"])
        self.await_state("old", "running")

    def test_n1671_also_if_the_mistake_was_a_successor(self):
        self.apply(self.new, *PRUNE, "--undo", self.back, "--timeout", "1s", expect=5)
        self.apply(attached("new", "v3", "cam-2"), *PRUNE, "--undo", self.back, "--timeout", "1s", expect=5)
        self.mood("cam-2", "")
        self.apply(attached("new", "v3", "cam-2"), *PRUNE, "--undo", self.back)
        self.put_back()

    def test_n1671_and_a_corrected_swap_is_undone_whole(self):
        self.apply(self.new, *PRUNE, "--atomic", "--no-wait")
        self.apply(attached("new", "v3", "cam-2"), *PRUNE, "--atomic", "--undo", self.back, "--no-wait")
        self.mood("cam-2", "")
        wait_for(lambda: "change_id" not in self.status("new"), "the commit")
        self.put_back()

    def start_old_line(self):
        self.mood("cam-1", "")
        wait_for(lambda: "change_id" not in self.status("old"), "the commit")

    def model(self):
        return self.status("old")["spec"]["stages"][0]["program"]

    def test_n1976_a_refused_correction_undoes_nothing_of_the_open_change(self):
        self.apply(simulated("other", ["edge-2"]))
        self.stop_old_line()
        self.apply([attached("old", "v2"), simulated("other", ["edge-3"])], "--atomic", "--no-wait")
        self.apply([attached("old", "v2"), simulated("other", ["edge-2"], bytes=100), simulated("extra")],
                   "--undo", self.back, "--no-wait", expect=3)
        self.start_old_line()
        self.cluster.cli("apply", "-f", self.back)
        self.assertEqual((self.model(), self.states("extra")), ("v2", ["retired"]))

    def test_n1977_a_run_that_only_repeats_a_trial_takes_over_no_draft(self):
        self.stop_old_line()
        both = [attached("old", "v2"), simulated("first")]
        self.apply([*both, simulated("quick", deadline_us=200)], "--undo", self.back, "--no-wait", expect=3)
        self.apply([*both, simulated("second")], "--undo", self.back, "--no-wait")
        self.start_old_line()
        self.cluster.cli("apply", "-f", self.back)
        self.assertEqual((self.model(), self.states("first", "second")), ("v2", ["running", "retired"]))

    def test_n1978_the_undo_of_a_timed_change_has_no_spec_that_was_only_on_trial(self):
        self.stop_old_line()
        self.apply(attached("old", "v2"), "--no-wait")
        self.apply(attached("old", "v3"), "--at", "+1h", "--undo", self.back)
        self.assertEqual(json.loads(self.back.read_text())["changes"][0]["chain"]["stages"][0]["program"], "v1")

    def test_n1979_the_undo_of_a_move_interrupts_nothing_beside_a_free_node(self):
        def large(spec):
            return {**spec, "stages": [{**spec["stages"][0], "memory_mb": 6000}]}
        self.mood("cam-2", "")
        self.apply(large(attached("old", "v1")))
        self.apply([attached("old", "other"), large(self.new)], "--undo", self.back)
        self.attach(("stage", "edge-3", "v1"))
        self.put_back()
        self.assertEqual([one for one in self.cluster.get("/v1/changes")["changes"] if one.get("interrupts")], [])

    def test_n1980_an_undo_waits_for_the_room_that_it_frees_for_a_timed_spec(self):
        def large(spec):
            return {**spec, "stages": [{**spec["stages"][0], "memory_mb": 6000}]}
        self.apply(large(attached("old", "v2")), "--at", "+1h")
        self.apply([{"op": "retire", "id": "old"}, large(simulated("other", ["edge-1"]))], "--undo", self.back)
        self.put_back()
        self.assertEqual(self.timed_parts(), [["old"]])

    def test_n1862_an_open_change_that_it_only_repeats_is_not_undone(self):
        self.apply(simulated("other", bytes=100))
        for size in 100, 200:
            self.apply([self.new, simulated("other", bytes=size)], *PRUNE, "--atomic", "--no-wait", "--undo", self.back)
        self.mood("cam-2", "")
        wait_for(lambda: "change_id" not in self.status("new"), "the commit")
        self.cluster.cli("apply", "-f", self.back)
        self.assertEqual((self.states("old", "new"), self.status("other")["spec"]["bytes"]),
                         (["retired", "running"], 100))


class AfterARefusal(lines.Commands):
    def apply_both(self, size, deadline_us, **more):
        self.apply([simulated("a", bytes=size), simulated("x", deadline_us=deadline_us)], "--undo", self.back, **more)

    def size_after_the_undo(self):
        self.cluster.cli("apply", "-f", self.back)
        return self.status("a")["spec"]["bytes"]

    def test_n1668_the_undo_of_its_correction_goes_back_to_before_the_first_run(self):
        self.apply(simulated("a", bytes=100))
        self.apply_both(200, 200, expect=3)
        self.apply_both(200, 300, expect=3)
        self.apply_both(200, 200_000)
        self.assertEqual((self.size_after_the_undo(), self.states("x")), (100, ["retired"]))

    def test_n1668_but_a_chain_that_stays_refused_joins_no_runs(self):
        self.apply(simulated("a", bytes=100))
        for size in 200, 300:
            self.apply_both(size, 200, expect=3)
        self.assertEqual(self.size_after_the_undo(), 200)


class TimedChanges(lines.Commands):
    def retire_old_by_mistake(self):
        self.apply(simulated("old"))
        self.apply(simulated("new"), *PRUNE, "--at", in_seconds(3600))
        self.apply({"op": "retire", "id": "old"}, "--undo", self.back)

    def test_n1670_an_undo_returns_a_chain_to_its_timed_changeover(self):
        self.retire_old_by_mistake()
        self.cluster.cli("apply", "-f", self.back)
        self.assertEqual(self.timed_parts(), [["new", "old"]])

    def test_n1981_two_changeovers_for_one_time_stay_two(self):
        at = in_seconds(3600)
        self.apply([simulated("a"), simulated("b")])
        for name in "ab":
            self.apply(simulated(name, bytes=100), "--at", at)
        self.apply([{"op": "retire", "id": name} for name in "ab"], "--undo", self.back)
        self.cluster.cli("apply", "-f", self.back)
        self.assertEqual(self.timed_parts(), [["a"], ["b"]])

    def test_n1872_a_changeover_for_what_runs_already_is_listed_and_can_be_cancelled(self):
        at = in_seconds(3600)
        self.apply(simulated("a"))
        for _ in range(2):
            self.apply(simulated("a"), "--at", at)
        self.assertEqual(self.timed_parts(), [[]])
        self.assertIn("as they are", self.cluster.cli("status", expect=None).stdout)
        self.cluster.cli("cancel")
        self.apply(simulated("a", bytes=100))
        self.assertEqual(self.timed_parts(), [])

    def test_n1670_it_sets_no_retire_whose_successor_has_been_cancelled(self):
        self.retire_old_by_mistake()
        self.cluster.cli("cancel")
        self.assertIn("stale", self.cluster.cli("apply", "-f", self.back, expect=3).stderr)
        self.assertEqual(self.timed_parts(), [])

    def test_n1670_a_chain_that_a_correction_has_taken_out_is_no_part_of_the_rest(self):
        at = ("--at", in_seconds(3600))
        self.apply([simulated("old"), simulated("stays")])
        for size in 100, 4000:
            self.apply(simulated("stays", bytes=size), *PRUNE, *at)
        self.apply({"op": "retire", "id": "old"}, "--undo", self.back)
        self.cluster.cli("apply", "-f", self.back)
        self.assertEqual(self.timed_parts(), [["old"]])

    def test_n1867_the_timed_changes_of_its_own_list_make_no_undo_stale(self):
        self.apply(simulated("moves"))
        self.apply([simulated("moves", bytes=100), simulated("begins")], "--at", "+1h")
        listed = self.cluster.cli_json("get")
        self.cluster.cli("retire", "moves", "begins")
        self.apply(listed, "--undo", self.back)
        self.cluster.cli("apply", "-f", self.back)
        self.assertEqual(self.states("moves", "begins"), ["retired"] * 2)

    def test_n1673_a_colleagues_timed_spec_makes_both_stale(self):
        at, plan = ("--at", in_seconds(3600)), self.folder / "plan.json"
        self.apply(simulated("weld"), "--undo", self.back)
        self.cluster.cli("plan", "-f", self.file(simulated("weld", bytes=100)), *at, "--save", plan, expect=1)
        self.apply(simulated("weld", bytes=200), *at)
        for file in self.back, plan:
            self.assertIn("stale", self.cluster.cli("apply", "-f", file, expect=3).stderr)
        self.assertEqual(self.status("weld")["next"]["spec"]["bytes"], 200)
        self.cluster.cli("plan", "-f", self.file(simulated("weld", bytes=100)), *at, "--save", plan, expect=1)
        self.cluster.cli("apply", "-f", plan)
        self.assertEqual(self.status("weld")["next"]["spec"]["bytes"], 100)


class Paths(lines.Commands):
    def test_n1861_neither_takes_the_place_of_the_users_own_file(self):
        file = self.file(simulated("weld"))
        before = file.read_text()
        for command, option in ("plan", "--save"), ("apply", "--undo"):
            self.assertIn(option, self.cluster.cli(command, "-f", file, option, file, expect=2).stderr)
        self.assertEqual((file.read_text(), self.states("weld")), (before, [None]))
        self.cluster.cli("apply", "-f", file, "--undo", self.back)
        for state in "retired", "running":
            self.cluster.cli("apply", "-f", self.back, "--undo", self.back)
            self.assertEqual(self.states("weld"), [state])


class LargeFiles(harness.TestCase):
    def test_n1672_an_undo_of_more_than_one_document_is_still_one_change(self):
        layout = harness.plant(cycle_us=1_000_000, slot_us=500)
        cluster = self.start(layout, controllers=1, agents=1, traffic=0)
        back = self.folder / "back.json"
        for letter in "ab":
            specs = [harness.chain(f"c{n}", stages=[], bytes=1, deadline_us=3_000_000, params={"table": letter * 4000})
                     for n in range(8200)]
            cluster.cli("apply", "-f", self.write("chains.json", specs), "--no-wait", "--undo", back)
        self.assertGreater(back.stat().st_size, 64 << 20)
        done = json.loads(cluster.cli("apply", "-f", back, "--no-wait", "-o", "json").stdout)
        self.assertTrue(done["atomic"])
        self.assertEqual({one["spec"]["params"]["table"][0] for one in done["results"]}, {"a"})


@unittest.skipIf(harness.SANITIZED, "it books 25 million slots several times")
class TooLargeForOneDecision(lines.Commands):
    """Each quick chain repeats 250 times in the rows that the slow one has made long."""
    COUNT = 200

    def layout(self):
        return {**harness.plant(edges=1, lanes=2000), "hyperperiod_us": 2_500_000}

    def setUp(self):
        super().setUp()
        self.kept = simulated("slow", period_us=2_500_000)
        self.apply(self.kept)
        stages = [{"wcet_us": 9000, "out_bytes": 16}] * 8
        quick = [{**simulated(f"q{index}"), "bytes": 16, "stages": stages} for index in range(self.COUNT)]
        self.apply([*quick, {**self.kept, "priority": 9}], "--undo", self.back)

    def live(self):
        return [one["id"] for one in self.cluster.get("/v1/ledger")["chains"] if one["state"] != "retired"]

    def test_n2040_an_undo_goes_one_by_one(self):
        self.cluster.cli("apply", "-f", self.back, "--atomic", expect=2)
        self.cluster.cli("plan", "-f", self.back, expect=1)
        self.assertIn("one by one", self.cluster.cli("apply", "-f", self.back).stderr)
        self.assertEqual(self.live(), ["slow"])
        self.assertNotIn("priority", self.status("slow")["spec"])

    def test_n2040_retires_alone_are_refused_too_and_a_prune_goes_in_parts(self):
        retires = [{"op": "retire", "id": f"q{index}"} for index in range(self.COUNT)]
        reply = self.cluster.request("POST", "/v1/changeovers", {"changes": retires, "atomic": True})
        self.assertEqual(reply.status, 413)
        self.apply(self.kept, *PRUNE)
        self.assertEqual(self.live(), ["slow"])


class OnASlowLine(lines.Line):
    def layout(self):
        return {**super().layout(), "cycle_us": 400_000}

    def test_n2104_a_saved_plan_keeps_the_interrupt_that_a_state_needs(self):
        def tracker(**fields):
            spec = attached("old", "v1", **fields)
            return {**spec, "stages": [{**spec["stages"][0], "state_bytes": 16}]}
        self.apply(tracker(release_us=390_000))
        plan = self.folder / "plan.json"
        for spec, needs_it in ((tracker(release_us=390_000, bytes=200), False), (tracker(release_us=0), True)):
            file = self.file(spec)
            self.assertEqual("needs_interrupt" in self.cluster.cli("plan", "-f", file, expect=None).stdout, needs_it)
            self.cluster.cli("plan", "-f", file, "--interrupt", "--save", plan, expect=1)
            self.assertEqual("interrupt" in plan.read_text(), needs_it)
        self.cluster.cli("apply", "-f", plan, "--no-wait")
