"""Chains that are kept in a folder: labels, pruning, saved plans, undo files and the warning of a gap."""
import json

import harness
from harness import chain


def on_line(name, line, wcet_us=1000, **fields):
    return chain(name, wcet_us, labels={"line": line}, **fields)


class Git(harness.TestCase):
    def specs(self, cluster):
        return {status["id"]: status["spec"] for status in cluster.verify()["chains"] if status["state"] != "retired"}

    def test_labels_pick_chains_and_an_edit_keeps_the_grant(self):
        cluster = self.start(agents=1)
        first = cluster.put(on_line("a", "3"), wait="running")
        for spec in (on_line("b", "4"), chain("c")):
            cluster.put(spec)

        def picked(selector):
            return "".join(status["id"] for status in cluster.cli_json("get", "-l", selector)["chains"])
        self.assertEqual([picked(text) for text in ("line=3", "line!=3", "!line", "line in (3, 4)")],
                         ["a", "bc", "c", "ab"])
        self.assertIn("line=4", cluster.cli("get", "--show-labels").stdout)
        cluster.cli("get", "-l", "", expect=2)
        self.assertEqual(cluster.put(on_line("a", "4"))["grants"], first["grants"])
        watched = cluster.cli("watch", "-l", "line", "--list", "--count", 2, "-o", "json").stdout.splitlines()
        self.assertEqual([json.loads(line)["id"] for line in watched], ["a", "b"])
        cluster.cli("retire", "-l", "line=4")
        self.assertEqual(list(self.specs(cluster)), ["c"])

    def test_pruning_retires_only_what_the_selector_picks(self):
        cluster = self.start(agents=1)
        for spec in (on_line("stale", "4"), on_line("leaves", "4"), on_line("other", "3"), chain("bare")):
            cluster.put(spec)
        before = self.specs(cluster)
        folder = self.folder / "chains"
        for part in ("deep", ".github"):
            (folder / part).mkdir(parents=True)
        self.write("chains/.github/build.yml", "on: push")
        self.write("chains/README.md", "# Chains")
        prune = ("-f", folder, "--prune", "-l", "line=4")
        self.assertIn("has no file", cluster.cli("apply", *prune, expect=2).stderr)
        self.write("chains/a.json", [on_line("leaves", "5"), on_line("skipped", "3")])
        self.assertIn("would be pruned", cluster.cli("apply", *prune, expect=2).stderr)
        self.write("chains/deep/b.yaml", on_line("new", "4"))
        self.assertIn("needs -l", cluster.cli("apply", *prune[:3], expect=2).stderr)
        self.assertIn("1 to add, 1 to move, 1 to retire", cluster.cli("plan", *prune, expect=1).stdout)
        self.assertEqual(self.specs(cluster), before)
        cluster.cli("apply", *prune, "--undo", self.folder / "undo.json")
        self.assertEqual(list(self.specs(cluster)), ["bare", "leaves", "new", "other"])
        cluster.cli("apply", *prune, "--undo", self.folder / "undo.json")  # It changes nothing, and spoils nothing.
        self.assertNotIn("gap", cluster.cli("apply", "-f", self.folder / "undo.json").stderr)
        self.assertEqual(self.specs(cluster), before)
        self.write("chains/twice.json", on_line("new", "4"))
        self.assertIn("is also in", cluster.cli("apply", *prune, expect=2).stderr)

    def test_a_mistyped_selector_or_an_empty_file_retires_nothing(self):
        cluster = self.start(controllers=1)
        for spec in (on_line("a", "Hot"), on_line("b", "4"), on_line("c", "4")):
            cluster.put(spec)
        before = self.specs(cluster)
        for selector, cause in (("line notin ('Hot','4')", "has the sign '"), ("line!=hot", "line=Hot has other"),
                                ("!Line", "other capitals")):
            self.assertIn(cause, cluster.cli("retire", "-l", selector, expect=2).stderr)
        files = ("-f", self.write("b.json", on_line("b", "4")), "-f", self.write("c.jsonl", "\n"))
        self.assertIn("c.jsonl: is empty", cluster.cli("apply", *files, "--prune", "-l", "line=4", expect=2).stderr)
        self.assertEqual(self.specs(cluster), before)

    def test_one_line_does_not_take_over_a_chain_of_another(self):
        cluster = self.start(controllers=1)
        for spec in (on_line("check", "4"), chain("bare")):
            cluster.put(spec)
        before = self.specs(cluster)
        for name, options in (("check", ["--prune"]), ("check", []), ("bare", ["--prune"])):
            file = self.write("line5.json", on_line(name, "5"))
            for command in ("plan", "apply"):
                refusal = cluster.cli(command, "-f", file, "-l", "line=5", *options, expect=3).stderr
                self.assertIn(f"take over 1 chain that -l does not pick: {name}", refusal)
        self.assertEqual(self.specs(cluster), before)
        self.assertIn("labels.line default -> 5", cluster.cli("apply", "-f", file, "-l", "line=5").stdout)

    def test_changed_params_are_shown_as_they_are(self):
        cluster = self.start(controllers=1)
        cluster.put(harness.chain("a", params={"zones": [{"x": 1}], "grade": 7, "old": "x" * 99}))
        file = self.write("a.json", harness.chain("a", params={"zones": [{"x": 1}, {"x": 2}], "grade": "7"}))
        shown = cluster.cli("plan", "-f", file, expect=None).stdout.replace(" ", "")
        for difference in ('params.grade7->"7"', 'params.zones[{"x":1}]->[{"x":1},{"x":2}]', "old(101bytes)->none"):
            self.assertIn(difference, shown)

    def test_a_chain_is_pruned_only_if_its_successor_is_admitted(self):
        cluster = self.start(harness.plant(edges=1, lanes=1), controllers=1)
        for spec in (on_line("old", "4", 6000), on_line("other", "3", 2000)):
            cluster.put(spec, wait="running")
        before = self.specs(cluster)
        prune = ("-f", self.folder / "new.json", "--prune", "-l", "line=4")
        for refused in (on_line("new", "4", deadline_us=300), on_line("new", "4", 9000)):
            self.write("new.json", refused)
            for command in ("plan", "apply"):
                self.assertIn("1 refused, 1 kept", cluster.cli(command, *prune, expect=3).stdout)
            self.assertEqual(self.specs(cluster), before)
        self.write("new.json", on_line("new", "4", 6000))
        self.assertIn("1 to add, 1 to retire", cluster.cli("plan", *prune, expect=1).stdout)
        self.assertIn("1 added, 1 retired", cluster.cli("apply", *prune).stdout)
        self.assertEqual(list(self.specs(cluster)), ["new", "other"])

    def test_undo_finishes_what_was_begun_by_hand_and_says_what_differs(self):
        cluster = self.start(controllers=1)
        stage = {"program": "surface-v1", "wcet_us": 500, "out_bytes": 1}
        specs = [on_line(name, "4", stages=[dict(stage)]) for name in "ab"]
        cluster.cli("apply", "-f", self.write("before.json", specs))
        before = self.specs(cluster)
        specs[1]["stages"][0]["program"] = "surface-v2"
        change = ("-f", self.write("after.json", specs[1]), "--prune", "-l", "line=4")
        for done in (cluster.cli("plan", *change, expect=1),
                     cluster.cli("apply", *change, "--undo", self.folder / "back.json"), cluster.cli("history", "b")):
            self.assertIn("  program surface-v1 -> surface-v2", done.stdout)
        cluster.put(specs[0])
        self.assertIn("1 moved, 1 unchanged", cluster.cli("apply", "-f", self.folder / "back.json").stdout)
        self.assertEqual(self.specs(cluster), before)

    def test_a_saved_plan_outlives_a_drain_but_not_another_spec(self):
        cluster = self.start(agents=1)
        [node] = harness.edge_nodes(cluster.put(chain("c"), wait="running"))
        plan = self.folder / "plan.json"
        cluster.cli("plan", "-f", self.write("c.json", chain("c", 2000)), "--save", plan, expect=1)
        cluster.cli("drain", node)
        cluster.cli("plan", "-f", plan, expect=1)
        cluster.put(chain("c", priority=1))
        self.assertIn("stale", cluster.cli("apply", "-f", plan, expect=3).stderr)
        cluster.call("POST", "/v1/changeovers", plan.read_bytes(), expect=412)
        cluster.put(chain("c"))
        cluster.cli("apply", "-f", plan)
        self.assertEqual(self.specs(cluster), {"c": chain("c", 2000)})

    def test_a_full_node_takes_another_program_in_the_same_slots(self):
        cluster = self.start(harness.plant(edges=1, lanes=1))
        specs = [chain(name, 2500, deadline_us=40_000) for name in "abcd"]
        cluster.cli("apply", "-f", self.write("old.json", specs))
        for spec in specs:
            spec["stages"][0]["program"] = "newer"
        self.assertIn("4 moved", cluster.cli("apply", "-f", self.write("new.json", specs), "--atomic").stdout)
        self.assertEqual(list(self.specs(cluster).values()), specs)

    def test_undo_on_a_full_plant_warns_of_its_gap(self):
        cluster = self.start(harness.plant(edges=2, lanes=1))

        def pair(first, second):
            specs = [chain(name, 9000, on=[node], deadline_us=40_000) for name, node in (("a", first), ("b", second))]
            for spec in specs:
                spec["stages"][0]["startup_us"] = 300_000
            return self.write("pair.json", [*specs, {**chain("c"), "stages": [], "bytes": int(first[-1])}])
        cluster.cli("apply", "-f", pair("edge-1", "edge-2"))
        before = self.specs(cluster)
        swap = ("-f", pair("edge-2", "edge-1"), "--atomic", "--interrupt")
        planned = cluster.cli_json("plan", *swap, expect=1)["results"]
        self.assertEqual([result.get("expected_gap_us", 0) > 300_000 for result in planned], [True, True, False])
        self.assertIn("costs a gap of up to", cluster.cli("apply", *swap, "--undo", self.folder / "undo.json").stderr)
        self.assertNotEqual(self.specs(cluster), before)
        self.assertIn("2 chains: a, b", cluster.cli("apply", "-f", self.folder / "undo.json").stderr)
        self.assertEqual(self.specs(cluster), before)
        cluster.cli("apply", "-f", self.folder / "undo.json", expect=3)
