"""The commands for operators, as one would use them."""
import json
import os
import signal
import stat
import subprocess

import harness
from harness import chain, edge_nodes, run

FULL_LANE = 10_000


def changes(reply):
    return [result["change"] for result in reply["results"]]


class ChangeoverTest(harness.TestCase):
    def setUp(self):
        super().setUp()
        self.cluster = self.start(harness.plant(edges=2, lanes=1), controllers=1, agents=1)

    def apply(self, content, *arguments, command="apply", expect=0):
        text = content if isinstance(content, str) else json.dumps(content)
        return self.cluster.cli(command, "-f", "-", *arguments, stdin=text, expect=expect)

    def apply_json(self, content, *arguments, **options):
        return json.loads(self.apply(content, "-o", "json", *arguments, **options).stdout)

    def ids(self):
        """A retired chain is listed until its last frame is due."""
        return [status["id"] for status in self.cluster.cli_json("get")["chains"] if status["state"] != "retired"]

    def test_adds_moves_and_retires_and_can_be_repeated(self):
        first = self.apply_json([chain("a"), chain("b")])
        self.assertEqual([result["state"] for result in first["results"]], ["running", "running"])
        changeover = {"changes": [{"op": "put", "chain": chain("a", deadline_us=30_000)}, {"op": "retire", "id": "b"},
                                  {"op": "put", "chain": chain("c")}], "atomic": True}
        self.assertIn("deadline_us 20000 -> 30000", self.apply(changeover, command="plan", expect=1).stdout)
        self.assertEqual(self.ids(), ["a", "b"])
        self.assertEqual(changes(self.apply_json(changeover)), ["moved", "retired", "added"])
        self.assertEqual(changes(self.apply_json(changeover)), ["unchanged", "absent", "unchanged"])
        self.apply(changeover, command="plan", expect=0)

    def test_reads_ordinary_files(self):
        yaml = "id: {}\nsource: cam-1\nsink: plc-1\ndeadline_us: 2e4\nbytes: 100\nstages: []\n"
        files = [self.write("a.yaml", yaml.format("höhe") + "---\n" + yaml.format("b")),
                 self.write("c.txt", "\ufeff" + json.dumps(chain("c")) + "\r\n" + json.dumps(chain("d/e f?")) + "\r\n"),
                 self.write("f.json", json.dumps(chain("[f,g]"), indent=2))]
        self.cluster.cli("apply", "-f", *files)
        self.assertCountEqual(self.ids(), ["höhe", "b", "c", "d/e f?", "[f,g]"])
        self.assertEqual(self.cluster.cli_json("get", "[f,g]")["id"], "[f,g]")
        self.assertEqual(set(changes(self.apply_json(self.cluster.cli_json("get")))), {"unchanged"})
        self.cluster.cli("retire", "-f", *files)
        self.assertEqual(self.ids(), [])

    def test_a_bad_file_is_explained_and_changes_nothing(self):
        path = self.write("chains.jsonl", json.dumps(chain("a")) + "\n" + json.dumps(chain("b", sink="plc-9")))
        self.assertRegex(self.cluster.cli("apply", "-f", path, expect=2).stderr, "chains.jsonl: line 2: sink.*plc-9")
        self.assertIn("[1].stages[0].wcet_us", self.apply([chain("a"), chain("b", wcet_us=-1)], expect=2).stderr)
        self.assertEqual(self.ids(), [])

    def test_a_refusal_says_what_is_short_and_what_is_on_offer(self):
        self.apply([chain("a", 8000), chain("b", 8000)])
        shown = self.apply([chain("big", 5000), chain("quick", deadline_us=500), chain("small")], expect=3).stdout
        self.assertRegex(shown, r"has 2000 of the 5000 us in a row.*\n  short: node edge-\d, of unbroken time")
        offer = int(shown.split("best on offer: deadline_us ")[-1].split()[0])
        self.assertEqual(self.ids(), ["a", "b", "small"])
        self.apply(chain("quick", deadline_us=offer), command="plan", expect=1)

    def test_all_or_nothing(self):
        self.apply([chain("a", FULL_LANE), chain("b", FULL_LANE)])
        swap = [{"op": "retire", "id": "a"}, chain("c", FULL_LANE)]
        refused = self.apply([*swap, chain("d", FULL_LANE)], "--atomic", expect=3)
        self.assertIn("d: ", refused.stderr)
        self.assertEqual(self.ids(), ["a", "b"])
        self.apply(swap, "--atomic")
        self.assertEqual(self.ids(), ["b", "c"])

    def test_interrupt_goes_with_atomic_and_is_kept_in_a_saved_plan(self):
        self.apply([chain("a", FULL_LANE), chain("b", FULL_LANE)])
        move = chain("a", FULL_LANE, bytes=1)
        self.assertIn("cannot interrupt", self.apply(move, "--at", "+1h", "--interrupt", expect=2).stderr)
        larger = chain("a", FULL_LANE, bytes=9000)
        self.assertEqual(changes(self.apply_json(larger, "--atomic", "--interrupt")), ["moved"])
        self.apply([{"op": "retire", "id": "b"}, chain("c", FULL_LANE)], "--interrupt", command="plan", expect=1)
        saved = self.folder / "plan.json"
        self.apply(move, "--interrupt", "--save", saved, command="plan", expect=1)
        self.assertEqual(changes(self.cluster.cli_json("apply", "-f", saved)), ["moved"])

    def test_a_put_waits_for_the_room_that_the_same_file_frees(self):
        self.apply([chain("a", FULL_LANE, deadline_us=200_000), chain("b", FULL_LANE)])
        swap = [{"op": "retire", "id": "a"}, chain("c", FULL_LANE)]
        self.assertEqual(changes(self.apply_json(swap, command="plan", expect=1)), ["retired", "added"])
        self.assertEqual(changes(self.apply_json(swap)), ["retired", "added"])

    def test_a_saved_plan_is_stale_only_if_its_own_chains_changed(self):
        self.apply(chain("a"))
        saved = self.folder / "plan.json"
        self.apply([chain("a", bytes=1), chain("b")], "--save", saved, command="plan", expect=1)
        self.apply(chain("b", bytes=2))
        self.assertIn("stale", self.cluster.cli("apply", "-f", saved, expect=3).stderr)
        self.assertEqual(self.cluster.status("a")["spec"]["bytes"], 4000)
        self.apply([chain("a", bytes=1), chain("b")], "--save", saved, command="plan", expect=1)
        self.apply(chain("other"))
        self.assertEqual(changes(self.cluster.cli_json("apply", "-f", saved)), ["moved", "moved"])

    def test_if_match_zero_takes_a_retired_id_and_no_live_one(self):
        only_if_new = {"op": "put", "chain": chain("a"), "if_match": 0}
        self.apply(only_if_new)
        self.apply(only_if_new, expect=3)
        self.cluster.cli("retire", "a")
        self.assertEqual(changes(self.apply_json(only_if_new)), ["added"])

    def test_a_later_change_of_one_id_is_told_against_the_earlier(self):
        first, second = ({"op": "put", "chain": spec} for spec in (chain("a"), chain("a", deadline_us=30_000)))
        self.assertEqual(changes(self.apply_json([first, first])), ["added", "unchanged"])
        self.assertRegex(self.apply([second, first]).stdout, r"moved .*20000 -> 30000\n.*moved .*30000 -> 20000")

    def test_what_is_printed_reads_back_to_the_last_bit(self):
        layout = harness.plant(edges=2, lanes=1, jitter={"j": {"table": [[i, 10 ** (-i / 30)] for i in range(300)]}})
        self.cluster.cli("plant", "-f", self.write("plant.json", layout))
        self.assertEqual(self.cluster.cli_json("plant")["jitter"], layout["jitter"])
        specs = [chain(f"c{i}", wcet_us=100, max_miss=1 / (70_001 + i)) for i in range(10, 40)]
        self.apply(specs)
        self.assertEqual([status["spec"] for status in self.cluster.cli_json("get")["chains"]], specs)
        watched = self.cluster.cli("watch", "--after", 0, "--count", len(specs), "-o", "json").stdout
        for line in watched.splitlines():
            self.assertIn(json.loads(line)["spec"], specs)

    def test_long_work_shows_progress_and_can_be_left(self):
        slow = chain("slow", stages=[{"wcet_us": 100, "out_bytes": 1, "startup_us": 600_000_000}])
        waited = self.apply(slow, "--timeout", "2s", expect=5)
        self.assertIn("Waiting for 1 chain to run", waited.stderr)
        self.assertIn("admitted", self.apply(slow, "--no-wait").stdout)

    def test_a_mistyped_id_retires_nothing(self):
        self.apply(chain("a"))
        self.assertIn("typo", self.cluster.cli("retire", "a", "typo", expect=2).stderr)
        self.assertEqual(changes(self.cluster.cli_json("retire", "a", "typo", "--ignore-not-found")),
                         ["retired", "absent"])

    def test_get_filters_and_explain_adds_up(self):
        self.apply([chain("a", on=["edge-1"]), chain("status", on=["edge-2"])])
        listed = self.cluster.cli("get", "--node", "edge-2", "--state", "running").stdout.splitlines()
        self.assertEqual([line.split()[0] for line in listed], ["CHAIN", "status"])
        self.assertIn("edge-2", self.cluster.cli("get", "a", "status").stdout)
        self.cluster.cli("get", "nothing", expect=2)
        rows = [line.split() for line in self.cluster.cli("explain", "a").stdout.splitlines() if line]
        last = {row[0]: row[-1] for row in rows}
        self.assertEqual(int(last["total"]) + int(last["slack"]), 20_000)

    def test_a_backup_restores_into_a_new_cluster(self):
        self.apply(chain("a"))
        backup = self.folder / "backup"
        self.cluster.cli("backup", backup)
        self.assertEqual(stat.S_IMODE(backup.stat().st_mode), 0o600)
        run("up", "--backup", backup, "--dir", self.folder / "new", "--agents", 1)
        self.addCleanup(run, "down", "--dir", self.folder / "new")
        restored = run("get", "a", "--dir", self.folder / "new", "-o", "json")
        self.assertEqual(json.loads(restored.stdout)["spec"], chain("a"))

    def test_a_backup_replaces_no_link_or_pipe(self):
        link, pipe = self.folder / "latest", self.folder / "pipe"
        link.symlink_to("monday")
        self.cluster.cli("backup", link)
        self.assertTrue(link.is_symlink())
        self.assertEqual(stat.S_IMODE(link.stat().st_mode), 0o600)
        os.mkfifo(pipe)
        with open(os.open(pipe, os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
            self.cluster.cli("backup", pipe)
            self.assertTrue(reader.read().startswith(b"hollowmere backup"))
        for name, data in (("-", "new"), ("/dev/stdout", "newer")):  # N1515: no summary goes into the pipe
            piped = subprocess.check_output([harness.BINARY, "backup", name, "--dir", self.cluster.dir],
                                            cwd=self.folder)
            subprocess.run([harness.BINARY, "init", "--backup", "-", "--data-dir", self.folder / data], input=piped,
                           stdout=subprocess.DEVNULL, check=True)

    def test_finds_the_cluster_through_the_environment(self):
        by_dir = {**os.environ, "HOLLOWMERE_DIR": str(self.cluster.dir)}
        by_url = {**os.environ, "HOLLOWMERE_ENDPOINTS": self.cluster.urls[0],
                  "HOLLOWMERE_TOKEN": self.cluster.read_token}
        run("apply", "-f", "-", stdin=json.dumps(chain("a")), env=by_dir)
        self.assertIn("running", run("get", env=by_url).stdout)
        self.assertIn("forbidden", run("retire", "a", env=by_url, expect=5).stderr)
        stranger = {**by_url, "HOLLOWMERE_TOKEN": "0" * 48}
        self.assertIn("does not know this token", run("get", env=stranger, expect=5).stderr)

    def test_a_second_copy_does_not_repeat_its_edge_node(self):
        self.apply(chain("a", deadline_us=200_000, protection="full"))
        self.assertEqual(len(self.cluster.status("a")["grants"]), 2)
        self.assertEqual(self.cluster.cli("get").stdout.count("edge-"), 1)


class MaintenanceTest(harness.TestCase):
    def test_a_drain_moves_chains_with_no_lost_cycle(self):
        cluster = self.start(metered=True)
        cluster.cli("cordon", "edge-2", "edge-3")
        cluster.cli("apply", "-f", self.write("chains.json", [chain(f"c{i}") for i in range(8)]))
        cluster.cli("uncordon", "--zone", "hall")
        self.assertIn("Drained", cluster.cli("drain", "edge-1", "cell:sw-1").stdout)
        for status in cluster.verify()["chains"]:
            self.assertNotIn("edge-1", edge_nodes(status))
            self.assertNotIn("cell:sw-1", json.dumps(status["grants"]))
        drained = harness.wait_for(lambda: len(rows := cluster.delivery()) == 8 and rows, "the sink's counts")
        harness.wait_for(lambda: cluster.delivery()["c0"]["cycles"] > drained["c0"]["cycles"] + 50,
                         "any miss to be counted")
        for counts in cluster.delivery().values():
            self.assert_none_lost(cluster, counts)

    def test_a_drain_stops_rather_than_revokes_and_goes_on_when_there_is_room(self):
        cluster = self.start(harness.plant(edges=2, lanes=1), agents=1)
        stays = cluster.put(chain("stays", 8000), wait="running")
        cluster.put(chain("other", 8000), wait="running")
        node, = edge_nodes(stays)
        self.assertEqual([loss["id"] for loss in cluster.cli_json("what-if", node, expect=1)["lost"]], ["stays"])
        self.assertIn("stuck", cluster.cli("drain", node, "--dry-run", expect=1).stdout)
        self.assertRegex(cluster.cli("drain", node, expect=3).stdout, r"stays: .*\n  short: node edge-")
        self.assertEqual(cluster.status("stays")["state"], "running")
        cluster.cli("retire", "other")
        harness.wait_for(lambda: node not in edge_nodes(cluster.status("stays")), "the drain to go on")

    def test_a_change_of_the_plant_that_breaks_a_grant_is_refused(self):
        cluster = self.start(controllers=1, agents=1)
        cluster.put(chain("c1", on=["edge-3"]), wait="running")
        refused = cluster.cli("plant", "-f", self.write("a.json", harness.plant(2)), expect=3)
        self.assertRegex(refused.stderr, r"chains: c1\n.*--make-room")
        wider = cluster.cli_json("plant")
        next(node for node in wider["nodes"] if node["id"] == "edge-1")["lanes"] = 8
        path = self.write("b.json", wider)
        self.assertIn("edge-1", cluster.cli("plant", "-f", path, "--dry-run", expect=1).stdout)
        cluster.cli("plant", "-f", path, "--if-version", 7, expect=3)
        cluster.cli("plant", "-f", path, "--if-version", 1)
        self.assertIn("version 2", cluster.cli("plant").stdout)
        self.assertIn("edge-3", cluster.cli("plant", "--zone", "hall").stdout)


class CrashTest(harness.TestCase):
    def test_watch_misses_nothing_while_each_controller_goes_silent_in_turn(self):
        cluster = self.start(agents=1)
        log = self.folder / "watched"
        with log.open("w") as out:
            watch = self.enterContext(subprocess.Popen(
                [harness.BINARY, "watch", "--after", "0", "--dir", cluster.dir, "-o", "json"], stdout=out,
                stderr=subprocess.DEVNULL))
        self.addCleanup(watch.kill)
        for index in range(3):
            os.kill(cluster.controller(index)["pid"], signal.SIGSTOP)
            last = cluster.cli_json("apply", "-f", "-", stdin=json.dumps(chain(f"c{index}")))["results"][0]["revision"]
            harness.wait_for(lambda: log.read_text().count("\n") >= last, "the watcher to catch up")
            os.kill(cluster.controller(index)["pid"], signal.SIGCONT)
            cluster.wait_ready()
        revisions = [json.loads(line)["revision"] for line in log.read_text().splitlines()]
        self.assertEqual(revisions, list(range(1, len(revisions) + 1)))

    def test_status_names_a_chain_that_has_lost_its_standby(self):
        cluster = self.start(harness.plant(edges=2), traffic=0)
        cluster.put(harness.chain("guarded", standby=True), wait="running")
        cluster.cli("cordon", "edge-1")
        cluster.replay([{"at_ms": 0, "op": "fail", "how": "pause", "nodes": ["edge-1"]}])
        harness.wait_for(lambda: len(cluster.status("guarded")["grants"]) == 1, "the verdict")
        self.assertIn(b'condition="failed"} 1', cluster.get("/metrics"))
        cluster.replay([{"at_ms": 0, "op": "restore", "nodes": ["edge-1"]}])
        harness.wait_for(lambda: cluster.cli_json("status", expect=1)["problems"]
                         == ["1 chain without standby (guarded)"], "the node to come back")
        self.assertIn(b"hollowmere_chains_without_standby 1\n", cluster.get("/metrics"))

    def test_status_tells_of_lost_controllers_and_a_change_without_quorum_is_unknown(self):
        cluster = self.start(agents=1)
        harness.wait_for(lambda: cluster.cli("status", expect=None).returncode == 0, "a healthy status")
        cluster.kill(cluster.controller(0))
        self.assertIn("no answer", cluster.cli("status", expect=1).stdout)
        cluster.cli("cordon", "edge-1")
        cluster.kill(cluster.controller(1))
        unknown = cluster.cli("uncordon", "--node", "edge-1", "--request-timeout", "1s", expect=4)
        self.assertIn("may or may not", unknown.stderr)
        cluster.down()
        self.assertIn("refused", cluster.cli("uncordon", "--node", "edge-1", expect=5).stderr)


class HelpTest(harness.TestCase):
    def complete(self, *words):
        script = f"""{run("completion", "bash").stdout}
            COMP_WORDS=(hollowmere "$@"); COMP_CWORD=$#
            _hollowmere hollowmere "${{COMP_WORDS[-1]}}" "${{COMP_WORDS[-2]}}"; echo "${{COMPREPLY[@]}}" """
        return subprocess.check_output(["bash", "-c", script, "bash", *words], text=True).split()

    def test_bash_completes_commands_options_and_values(self):
        self.assertEqual(self.complete("pla"), ["plan", "plant"])
        self.assertEqual(self.complete("apply", "--ato"), ["--atomic"])
        self.assertEqual(self.complete("get", "c1", "-o", ""), ["text", "json"])
        self.assertEqual(self.complete("apply", "-f", ""), [])

    def test_mistakes_point_to_the_help(self):
        self.assertIn('no command "aply"', run("aply", expect=2).stderr)
        self.assertIn("hollowmere get --help", run("get", "--wrong", expect=2).stderr)
        self.assertIn("unit", run("drain", "x", "--timeout", "5", expect=2).stderr)
        self.assertIn("--atomic", run("help", "apply").stdout)
