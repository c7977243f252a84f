"""A command changes only what its files and options ask for, and says what became of that."""
import json
import subprocess
import time
from pathlib import Path

import harness
from harness import chain, wait_for


def on_line(name, wcet_us=1000, **fields):
    return chain(name, wcet_us, labels={"line": "4"}, **fields)


def loading(program, startup_us=0, **fields):
    return chain("weld", stages=[{"wcet_us": 1000, "out_bytes": 64, "program": program, "startup_us": startup_us}],
                 **fields)


class Commands(harness.TestCase):
    def setUp(self):
        super().setUp()
        self.cluster = self.start(controllers=1, agents=1, traffic=0)

    def apply(self, content, *options, **keywords):
        return self.cluster.cli("apply", "-f", self.write("chains.json", content), *options, **keywords)

    def begin_apply(self, content, *options):
        child = subprocess.Popen([harness.BINARY, "apply", "--dir", self.cluster.dir, "-f",
                                  self.write("chains.json", content), *options], text=True,
                                 stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self.enterContext(child)
        self.addCleanup(child.kill)
        return child

    def wishes(self):
        """Each chain's spec, and its timed change."""
        return {one["id"]: (one["spec"], {key: one.get("next", {}).get(key) for key in ("change", "at", "spec")})
                for one in self.cluster.get("/v1/chains")["chains"] if one["state"] != "retired"}


class Files(Commands):
    def test_retire_heeds_the_conditions_of_its_file(self):
        seen = [self.cluster.put(chain(name)) for name in "abc"]
        self.apply([chain(name, priority=9) for name in "ab"])
        changes = [{"op": "retire", "id": "a", "if_match": seen[0]["revision"]},
                   *({"op": "retire", "id": one["id"], "if_spec": one["spec"]} for one in seen[1:])]
        self.cluster.cli("retire", "-f", self.write("retires.json", changes), expect=3)
        self.assertEqual(set(self.wishes()), {"a", "b"})

    def test_a_files_time_does_not_postpone_the_other_files(self):
        at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600))
        files = ["-f", self.write("today.json", chain("today")),
                 "-f", self.write("night.json", {"at": at, "changes": [{"op": "put", "chain": chain("night")}]})]
        self.assertIn("today", self.cluster.cli("apply", *files, expect=2).stderr)
        self.assertEqual(self.wishes(), {})
        self.cluster.cli("apply", *files, "--at", at)

    def test_an_option_that_lacks_its_value_is_refused(self):
        for options in ["-m", "--atomic"], ["--undo", ""]:
            self.apply(chain("a"), *options, expect=2)
        self.assertEqual(self.wishes(), {})

    def test_a_cancel_leaves_another_changeover_of_its_time(self):
        at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600))
        for name in "abc":
            self.apply(chain(name), "--at", at)
        for time_given in [], [at]:
            self.assertIn("by admin: b", self.cluster.cli("cancel", *time_given, expect=2).stderr)
        self.assertEqual(set(self.wishes()), {"a", "b", "c"})
        parts = self.cluster.get("/v1/changeovers")["changeovers"][0]["parts"]
        self.cluster.cli("cancel", "--id", parts[1]["id"])
        self.assertEqual(set(self.wishes()), {"a", "c"})
        self.cluster.cli("cancel", at, "--all")
        self.assertEqual(self.wishes(), {})

    def test_a_cycle_that_the_plant_does_not_allow_matters_only_to_a_spec_that_needs_it(self):
        def saved(**fields):
            return {"cycle_us": 7, "chains": [chain("a", **fields)]}
        self.assertIn("cycle_us", self.apply(saved(), expect=2).stderr)
        self.apply(saved(period_us=harness.plant()["cycle_us"]))

    def test_no_undo_or_plan_is_written_where_the_next_run_would_read_it(self):
        folder = self.folder / "chains"
        folder.mkdir()
        (folder / "a.json").write_text(json.dumps(chain("a")))
        for command, option in ("apply", "--undo"), ("plan", "--save"):
            self.assertIn(option, self.cluster.cli(command, "-f", folder, option, folder / "out.json", expect=2).stderr)
        self.assertEqual(self.wishes(), {})
        for name in "chains/.back.json", "chains/back.undo", "chains/../back.json":
            self.cluster.cli("apply", "-f", folder, "--undo", self.folder / name)

    def test_saved_files_keep_their_periods_when_the_plant_gets_another_cycle(self):
        self.apply([on_line("pruned"), on_line("kept"), chain("listed")])
        files = [self.folder / name for name in ("back.json", "plan.json", "one.json", "all.json")]
        self.apply([on_line("kept")], "--prune", "-l", "line=4", "--undo", files[0])
        self.cluster.cli("plan", "-f", self.write("new.json", chain("planned")), "--save", files[1], expect=1)
        files[2].write_text(self.cluster.cli("get", "listed", "-o", "json").stdout)
        files[3].write_text(self.cluster.cli("get", "-o", "json").stdout)
        layout = self.cluster.get("/v1/plant")
        cycle_us = layout["cycle_us"]
        other = {**harness.plant(), "cycle_us": cycle_us // 2, "hyperperiod_us": layout["hyperperiod_us"]}
        self.cluster.cli("plant", "-f", self.write("plant.json", other))
        self.assertEqual(self.cluster.request("POST", "/v1/changeovers", json.loads(files[1].read_text())).status, 400)
        for file in files:
            self.cluster.cli("apply", "-f", file)
        self.assertEqual([spec.get("period_us") for spec, _ in self.wishes().values()], [cycle_us] * 4)

    def test_a_field_that_would_be_ignored_is_refused(self):
        self.apply([on_line("a"), on_line("b")])
        before, status = self.wishes(), self.cluster.status("a")
        moved = on_line("a", source="cam-2")
        for named, content in (("at", {"at": "2099-01-01T06:00:00Z", "chains": [moved]}),
                               ("atomic", {"atomic": True, "chains": [moved]}),
                               ("safety_chains", {"chains": [moved], "safety_chains": [on_line("b")]}),
                               ("safety_chains", '{"revision":1,"chains":[%s],"safety_chains":[]}' % json.dumps(moved)),
                               ("one page", {"chains": [moved], "total": 2, "next": "7-1"}),
                               ("spec.id", {**status, "id": "a2", "spec": moved}),
                               ("deadline_us", {**status, "deadline_us": 1}),
                               ("state", {**status, "state": "retierd"}),
                               ("given twice", [on_line("a"), moved])):
            self.assertIn(named, self.apply(content, "--prune", "-l", "line=4", expect=2).stderr)
        self.assertEqual(self.wishes(), before)

    def test_every_field_of_a_status_is_taken(self):
        schemas = json.loads((Path(__file__).parents[2] / "web/openapi.json").read_text())["components"]["schemas"]
        fields = {**schemas["Status"]["allOf"][0]["properties"], **schemas["Details"]["properties"]}
        status = {**dict.fromkeys(fields.keys() - {"next", "fallbacks"}), **self.cluster.put(chain("a"))}
        self.assertIn("1 unchanged", self.apply(status).stdout)

    def set_a_changeover(self):
        self.apply([on_line("moves"), on_line("ends")])
        self.apply([on_line("moves", 2000), on_line("begins")], "--prune", "-l", "line=4", "--at", "+12h")
        return self.cluster.cli_json("get")

    def test_the_own_list_means_what_the_plant_is(self):
        listed = self.set_a_changeover()
        before = self.wishes()
        self.cluster.cli("plan", "-f", self.write("list.json", listed))
        self.assertIn("3 unchanged", self.apply(listed, "--prune", "-l", "line=4").stdout)
        self.assertEqual(self.wishes(), before)
        self.cluster.cli("retire", "-l", "line=4")
        self.cluster.cli("plan", "-f", self.folder / "list.json", "--save", self.folder / "plan.json", expect=1)
        self.assertEqual(self.wishes(), {})
        self.cluster.cli("apply", "-f", self.folder / "plan.json")
        self.assertEqual(self.wishes(), before)

    def test_a_list_whose_time_has_passed_or_changed_is_stale(self):
        listed = self.set_a_changeover()
        before = self.wishes()
        for at in ("2001-01-01T06:00:00Z", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600))):
            listed["chains"][0]["next"]["at"] = at
            self.assertIn("stale", self.apply([listed, chain("new")], expect=3).stderr)
        self.assertEqual(self.wishes(), before)

    def test_a_saved_plan_leaves_a_timed_change_alone_that_it_called_unchanged(self):
        listed = self.write("list.json", self.set_a_changeover())
        self.cluster.cli("plan", "-f", listed, "--save", self.folder / "plan.json")
        self.cluster.cli("cancel")
        before = self.wishes()
        self.cluster.cli("apply", "-f", self.folder / "plan.json")
        self.assertEqual(self.wishes(), before)

    def test_nothing_is_pruned_beside_a_timed_spec_that_is_refused(self):
        self.apply(on_line("old"))
        before, late = self.wishes(), on_line("late", deadline_us=1)
        at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600))
        listed = {"op": "put", "chain": late, "next": {"change": "add", "at": at, "spec": late}}
        for options in ([], ["--atomic"]):
            self.apply(listed, "--prune", "-l", "line=4", *options, expect=3)
            self.assertEqual(self.wishes(), before)


class Times(Commands):
    def test_cancel_takes_back_one_changeover(self):
        second = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() + 3600))
        for name, fraction in (("a", ".100Z"), ("b", ".200Z")):
            self.apply(chain(name), "--at", second + fraction)
        self.assertIn(second + ".100Z", self.cluster.cli("cancel", second + "Z", expect=2).stderr)
        self.cluster.cli("cancel", second + ".300Z", expect=2)
        self.cluster.cli("cancel", second + ".200Z")
        self.assertEqual(list(self.wishes()), ["a"])
        self.cluster.cli("cancel", second + "Z")
        self.assertEqual(self.wishes(), {})

    def test_the_time_in_a_file_is_kept_or_refused(self):
        self.apply(chain("a"))
        at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600))
        file = self.write("end.json", {"at": at, "changes": [{"op": "retire", "id": "a"}]})
        self.assertIn("--at differs", self.cluster.cli("retire", "-f", file, "--at", "+2h", expect=2).stderr)
        self.cluster.cli("retire", "-f", file)
        self.assertEqual(self.wishes()["a"][1]["change"], "retire")

    def test_history_tells_of_the_present_shift(self):
        self.apply(chain("weld"))
        since, until = (time.strftime("%H:%MZ", time.gmtime(time.time() + hours * 3600)) for hours in (-3, 5))
        self.assertIn("weld", self.cluster.cli("history", "--since", since, "--until", until).stdout)
        self.assertIn("before --since", self.cluster.cli("history", "--since", "1h", "--until", "2h", expect=2).stderr)


class Undo(Commands):
    def setUp(self):
        super().setUp()
        self.undo = ("--undo", self.folder / "back.json")

    def put_back(self, **keywords):
        return self.cluster.cli("apply", "-f", self.undo[1], **keywords)

    def cut_short(self):
        """Returns what was there before, and the changeover."""
        self.apply([loading("v1", labels={"line": "4"}), on_line("old")])
        self.apply(chain("gate"), *self.undo)
        before = self.wishes()
        changeover = ([loading("v2", 50_000_000, labels={"line": "4"}), on_line("new")], "--prune", "-l", "line=4")
        child = self.begin_apply(*changeover, *self.undo)
        wait_for(lambda: "new" in (now := self.wishes()) and now["weld"] != before["weld"], "the changes")
        child.kill()
        child.wait()
        return before, changeover

    def test_a_command_that_is_killed_leaves_its_own_undo(self):
        before, _ = self.cut_short()
        self.put_back()
        self.assertEqual(self.wishes(), before)

    def test_a_second_run_undoes_the_first_as_well(self):
        before, changeover = self.cut_short()
        self.apply(*changeover, *self.undo, "--no-wait")
        self.assertEqual(list(self.wishes()), ["gate", "new", "weld"])
        self.assertEqual([path.name for path in self.folder.glob("back*")], ["back.json"])
        self.put_back()
        self.assertEqual(self.wishes(), before)

    def test_a_refused_changeover_leaves_the_earlier_undo(self):
        self.apply(chain("gate"), *self.undo)
        earlier = self.undo[1].read_text()
        for options in ([], ["--atomic"]):
            self.apply(chain("hasty", deadline_us=1), *self.undo, *options, expect=3)
            self.assertEqual([path.read_text() for path in self.folder.glob("back*")], [earlier])

    def test_an_undo_that_cannot_be_written_changes_nothing(self):
        self.apply(chain("a"), "--undo", self.folder, expect=2)
        self.assertEqual(self.wishes(), {})

    def test_the_undo_of_a_timed_changeover_waits_for_the_switch(self):
        self.apply(on_line("old"))
        self.apply(on_line("new"), "--prune", "-l", "line=4", "--at", "+12h", *self.undo)
        before = self.wishes()
        self.assertIn("hollowmere cancel", self.put_back(expect=3).stderr)
        self.assertEqual(self.wishes(), before)

    def test_an_undo_sets_the_timed_changes_again_that_were_ended(self):
        self.apply([on_line(name) for name in ("moves", "early", "ends")])
        tomorrow = [on_line("moves", 2000), on_line("early", 2000), on_line("begins"), on_line("begins-early")]
        self.apply(tomorrow, "--prune", "-l", "line=4", "--at", "+12h")
        before = self.wishes()
        # A prune spares a waiting chain while the rest of its changeover stands (N2102), so the file retires it.
        today = [tomorrow[1], tomorrow[3], {"op": "retire", "id": "begins"}]
        self.apply(today, "--prune", "-l", "line=4", *self.undo)
        # Only the retired chains have left it. A put of the timed spec takes none out (N1524).
        [rest] = self.cluster.get("/v1/changeovers")["changeovers"]
        self.assertEqual([sorted(rest[key]) for key in ("add", "move", "retire")], [[], ["begins-early", "early"], []])
        self.put_back()
        self.assertEqual(self.wishes(), before)

    def test_an_undo_sets_a_timed_change_in_the_room_that_it_frees(self):
        self.cluster = self.start(harness.plant(edges=1, lanes=1), controllers=1, agents=1, traffic=0)
        self.apply(on_line("tomorrow", 6000, deadline_us=1_000_000), "--at", "+12h")
        before = self.wishes()
        self.apply(on_line("today", 6000, deadline_us=1_000_000), "--prune", "-l", "line=4", *self.undo)
        self.put_back()
        self.assertEqual(self.wishes(), before)

    def test_the_undo_of_a_put_that_a_colleague_has_edited_is_stale(self):
        self.apply([loading("v1"), chain("gate")])
        before = self.wishes()
        child = self.begin_apply([loading("v2", 50_000_000), chain("gate", priority=1)], "--atomic", *self.undo)
        wait_for(lambda: self.wishes() != before, "the put")
        edited = loading("v2", 50_000_000, priority=7)
        self.assertEqual(self.cluster.put(edited, expect=409)["reason"], "change_open")
        self.apply([edited, chain("gate", priority=1)], "--atomic", "--no-wait")
        child.communicate()
        self.assertIn("stale", self.put_back(expect=3).stderr)

    def test_a_chain_that_waited_to_be_readmitted_waits_again(self):
        self.cluster = self.start(controllers=1, agents=6, traffic=0)
        self.apply(chain("c", on=["edge-3"], readmit=True))
        self.cluster.kill(self.cluster.agent("edge-3"))
        self.cluster.wait_state("c", "revoked")
        self.apply({"op": "retire", "id": "c"}, *self.undo)
        self.put_back()
        self.assertEqual(self.cluster.status("c")["state"], "revoked")

    def test_an_undo_interrupts_no_chain_that_keeps_its_grant(self):
        def filling(name, wcet_us, node, **fields):
            return on_line(name, wcet_us, on=[node], deadline_us=100_000, **fields)

        self.cluster = self.start(harness.plant(lanes=1), controllers=1, agents=1, traffic=0)
        self.apply([filling("a", 4000, "edge-1"), filling("b", 4000, "edge-1"), filling("bystander", 7500, "edge-2")])
        self.apply([filling("a", 8500, "edge-1"), filling("bystander", 7500, "edge-2", priority=7)],
                   "--prune", "-l", "line=4", "--interrupt", *self.undo)
        grants = self.cluster.status("bystander")["grants"]
        self.put_back()
        self.assertEqual(self.cluster.status("bystander")["grants"], grants)

    def test_the_undo_of_a_large_atomic_changeover_is_atomic(self):
        self.cluster = self.start(harness.plant(lanes=64, cycle_us=1_000_000, slot_us=1000), controllers=1, agents=1,
                                  traffic=0)
        for priority in (1, 2):
            self.apply([chain(f"c{n}", stages=[], bytes=1, deadline_us=3_000_000, priority=priority)
                        for n in range(5001)], "--atomic", "--no-wait", *self.undo)
        undo = json.loads(self.undo[1].read_text())
        self.assertEqual((undo["atomic"], len(undo["changes"])), (True, 5001))


class Outcomes(Commands):
    def test_a_spec_that_a_colleague_replaces_before_it_runs_is_no_success(self):
        self.apply(loading("v1"))
        before = self.wishes()
        child = self.begin_apply(loading("v2", 50_000_000))
        wait_for(lambda: self.wishes() != before, "the put")
        self.cluster.put(loading("v1", priority=7))
        self.assertIn("superseded", child.communicate()[0])
        self.assertEqual(child.returncode, 3)

    def test_a_prune_that_has_become_stale_does_not_hide_what_was_made(self):
        self.cluster = self.start(harness.plant(lanes=1), controllers=1, agents=1, traffic=0)
        old = on_line("old", 6000, on=["edge-1"])
        self.apply([loading("v1", labels={"line": "4"}), old])
        before = self.wishes()
        slow = loading("v2", 3_000_000, labels={"line": "4"})
        child = self.begin_apply([slow, on_line("new", 6000, on=["edge-1"])], "--prune", "-l", "line=4")
        wait_for(lambda: self.wishes() != before, "the put")
        self.cluster.put({**old, "priority": 7})
        said = child.communicate()[0]
        self.assertIn("1 moved", said)
        self.assertNotIn("nothing was changed", said)
