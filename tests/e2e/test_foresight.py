"""`plan` and `schedule` say what `apply` does, and the plant's own records can be used again."""
import json

import harness
from harness import chain

LINE = {"line": "4"}


def filling(name, node, **fields):
    return chain(name, 6000, [node], deadline_us=100_000, labels=LINE, **fields)


class OneLane(harness.TestCase):
    def layout(self):
        return harness.plant(lanes=1)

    def setUp(self):
        super().setUp()
        self.cluster = self.start(self.layout(), controllers=1, agents=1, traffic=0)

    def changes(self, command, content, *options):
        done = self.cluster.cli_json(command, "-f", self.write("chains.json", content), *options, expect=None)
        return {result["id"]: result["change"] for result in done["results"]}


class Plans(OneLane):
    def check(self, content, *options, **expected):
        self.assertEqual(self.changes("plan", content, *options), expected)
        self.assertEqual(self.changes("apply", content, *options), expected)

    def test_puts_get_the_room_that_moves_free_one_after_another(self):
        self.changes("apply", [filling("a", "edge-1"), filling("b", "edge-2"), chain("old", 100, labels=LINE)])
        self.check([filling("a", "edge-2"), filling("b", "edge-3"), filling("c", "edge-1")],
                   "--prune", "-l", "line=4", a="moved", b="moved", c="added", old="retired")

    def test_a_shorter_job_that_stays_in_its_slots_frees_no_room(self):
        self.changes("apply", [filling("a", "edge-1")])
        self.check([chain("a", 1000, ["edge-1"], deadline_us=100_000), filling("b", "edge-1")], a="moved", b="refused")

    def test_two_chains_swap_only_in_an_atomic_changeover(self):
        self.changes("apply", [filling("a", "edge-1"), filling("b", "edge-2"), filling("c", "edge-3")])
        swap = [filling("a", "edge-2"), filling("b", "edge-1"), filling("c", "edge-3", source="cam-2")]
        self.check(swap[:2], "--interrupt", "--make-room", a="refused", b="refused")
        self.check(swap, "--interrupt", a="refused", b="refused", c="moved")
        self.check(swap, "--interrupt", "--atomic", a="moved", b="moved", c="unchanged")

    def test_a_put_gets_the_room_of_a_pruned_chain_unless_another_is_refused(self):
        self.changes("apply", [filling("old", "edge-1")])
        self.check([filling("a", "edge-1"), filling("b", "edge-1")], "--prune", "-l", "line=4",
                   a="refused", b="refused", old="kept")
        self.check([filling("a", "edge-1")], "--prune", "-l", "line=4", a="added", old="retired")

    def test_a_put_gets_the_room_that_an_interrupted_chain_gives_up(self):
        self.changes("apply", [chain("a", 8000, ["edge-1"], deadline_us=100_000)])
        self.check([chain(name, 4000, ["edge-1"], deadline_us=100_000, source="cam-2") for name in "ba"],
                   "--interrupt", a="moved", b="added")


class Records(OneLane):
    def test_the_own_list_and_an_undo_are_good_after_a_spare_node_is_removed(self):
        spec = chain("a", on=["edge-1", "edge-3"])
        self.changes("apply", [spec])
        self.cluster.cli("drain", "edge-3")
        self.cluster.cli("plant", "-f", self.write("plant.json", harness.plant(edges=2, lanes=1)), "--make-room")
        own = self.cluster.cli_json("get")
        self.assertEqual(self.changes("apply", own), {"a": "unchanged"})
        self.assertGreater(self.cluster.cli_json("capacity", "-f", self.write("own.json", own))["copies"], 0)
        self.assertEqual(self.changes("apply", [chain("a")], "--undo", self.folder / "back.json"), {"a": "moved"})
        self.cluster.cli("apply", "-f", self.folder / "back.json")
        self.assertEqual(self.cluster.status("a")["spec"]["stages"], spec["stages"])
        self.cluster.cli("retire", "a")
        self.assertEqual(self.changes("apply", own), {"a": "added"})
        for nodes in (["edge-3"], ["edge-1", "edge-4"]):
            self.cluster.put(chain("b", on=nodes), expect=400)

    def test_a_list_that_names_a_removed_spare_node_is_good_where_that_never_was(self):
        self.changes("apply", [chain("a", on=["edge-1", "edge-3"])])
        self.cluster.cli("drain", "edge-3")
        self.changes("apply", [chain("a", 2000, ["edge-3", "edge-2"])], "--at", "+1h")
        layout = harness.plant(edges=2, lanes=1)
        plant = self.write("plant.json", layout)
        self.cluster.cli("plant", "-f", plant, "--make-room")
        own = self.cluster.cli_json("get")
        for saved in (own, self.cluster.cli_json("get", "a")):
            self.assertEqual(harness.run_json("schedule", plant, self.write("own.json", saved))["chains"], 1)
        slip = json.loads(json.dumps(own).replace('"edge-1", "edge-3"', '"edge-1", "edge-4"'))
        self.assertIn("edge-4", harness.run("schedule", plant, self.write("slip.json", slip), expect=2).stderr)
        self.cluster = self.start(layout, controllers=1, agents=1, traffic=0)
        self.assertEqual(self.changes("apply", own), {"a": "timed"})
        status = self.cluster.status("a")
        self.assertEqual([spec["stages"][0]["on"] for spec in (status["spec"], status["next"]["spec"])],
                         [["edge-1"], ["edge-2"]])
        self.assertEqual(self.changes("apply", own), {"a": "unchanged"})

    def test_an_undo_finds_the_room_of_a_timed_change_again(self):
        self.changes("apply", [filling("timed", "edge-1")], "--at", "+1h")
        self.changes("apply", [chain("a", 6000, deadline_us=100_000)])
        self.changes("apply", [{"op": "retire", "id": "timed"}, chain("a", 6000, ["edge-1"], deadline_us=100_000)],
                     "--undo", self.folder / "back.json")
        self.cluster.cli("apply", "-f", self.folder / "back.json")
        self.assertEqual(self.cluster.status("timed")["next"]["change"], "add")

    def test_a_link_to_nothing_in_a_folder_prunes_no_chain(self):
        self.changes("apply", [filling("a", "edge-1"), filling("b", "edge-2")])
        (folder := self.folder / "chains").mkdir()
        self.write("chains/a.json", filling("a", "edge-1"))
        (folder / "shared").symlink_to("renamed")
        self.assertIn("shared", self.cluster.cli("apply", "-f", folder, "--prune", "-l", "line=4", expect=2).stderr)
        self.assertEqual(self.cluster.status("b")["state"], "running")

    def test_a_resumed_watch_picks_by_the_labels_of_that_time(self):
        self.cluster.put(chain("joins", labels={"line": "5"}), wait="running")
        after = self.cluster.put(chain("leaves", labels=LINE), wait="running")["revision"]
        self.cluster.put(chain("leaves", labels={"line": "5"}))
        self.cluster.put(chain("joins", labels={"line": "5"}, priority=7))
        self.cluster.put(chain("joins", labels=LINE))
        self.cluster.put(chain("last", labels=LINE))
        lines = self.cluster.cli("watch", "-l", "line=4", "--after", after, "--count", 2, "-o", "json").stdout
        self.assertEqual([(one["id"], one["spec"]["labels"]["line"]) for one in map(json.loads, lines.splitlines())],
                         [("leaves", "5"), ("joins", "4")])


class Undos(harness.TestCase):
    def test_a_chain_that_waited_to_be_readmitted_is_put_back_once_it_has_a_place(self):
        cluster = self.start(controllers=1, agents=6, traffic=0)
        for name in ("pruned", "moved"):
            cluster.put(chain(name, on=["edge-3"], readmit=True, labels=LINE), wait="running")
        cluster.put(chain("edited", on=["edge-1"], labels=LINE))
        cluster.kill(agent := cluster.agent("edge-3"))
        before = {name: cluster.wait_state(name, "revoked")["spec"] for name in ("pruned", "moved")}
        specs = [chain(name, on=["edge-1"], priority=7, labels=LINE) for name in ("moved", "edited")]
        back = self.folder / "back.json"
        cluster.cli("apply", "-f", self.write("new.json", specs), "--prune", "-l", "line=4", "--undo", back)
        results = cluster.cli_json("apply", "-f", back, expect=3)["results"]
        self.assertEqual({result["id"]: result["change"] for result in results},
                         {"pruned": "added", "moved": "refused", "edited": "moved"})
        self.assertEqual(cluster.status("pruned")["state"], "revoked")
        cluster.restart(agent)
        cluster.wait_state("pruned", "running")
        harness.wait_for(lambda: cluster.cli("apply", "-f", back, expect=None).returncode == 0, "the node's return")
        self.assertEqual({name: cluster.status(name)["spec"] for name in before}, before)


class Schedules(harness.TestCase):
    def test_an_atomic_file_is_taken_whole_or_not_at_all(self):
        def held_after(*changes):
            harness.run("schedule", self.write("plant.json", harness.plant(lanes=1)),
                        self.write("old.json", filling("old", "edge-1")),
                        self.write("both.json", {"atomic": True, "changes": changes}),
                        "--ledger", self.folder / "ledger.json")
            chains = json.loads((self.folder / "ledger.json").read_text())["chains"]
            return [status["id"] for status in chains if status["state"] != "retired"]
        a, b = ({"op": "put", "chain": filling(name, "edge-1")} for name in "ab")
        retire = {"op": "retire", "id": "old"}
        self.assertEqual(held_after(retire, a, b), ["old"])
        self.assertEqual(held_after(a, retire), ["a"])


class ManyLanes(OneLane):
    COUNT = 66

    def layout(self):
        return harness.plant(edges=self.COUNT + 1, lanes=1)

    def test_n117_plan_tries_each_interruption_that_waits_for_another_move(self):
        def job(name, wcet_us, node):
            return chain(name, wcet_us, [f"edge-{node}"], deadline_us=100_000, bytes=16)
        nodes = range(1, self.COUNT + 1)
        self.changes("apply", [job(f"{name}{node}", 4000, node) for node in nodes for name in "ab"])
        moves = [{**job(f"a{node}", 4500, node), "period_us": 5000} for node in nodes]
        moves += [job(f"b{node}", 125, self.COUNT + 1) for node in nodes]
        planned = self.changes("plan", moves, "--interrupt")
        self.assertEqual(set(planned.values()), {"moved"})
        self.assertEqual(self.changes("apply", moves, "--interrupt"), planned)
