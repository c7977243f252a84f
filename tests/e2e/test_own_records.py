"""A command reports what became of its own change, whatever others do while it waits."""
import json
import signal
import time

import harness
import lines
from harness import wait_for
from lines import PRUNE, attached, simulated
from test_timed import in_seconds


class WhileItWaits(lines.Line):
    def layout(self):
        layout = super().layout()
        return {**layout, "hyperperiod_us": 2 * layout["cycle_us"]}

    def begin_trial(self, spec, *options):
        command = self.begin("apply", "-f", self.file(spec), *options)
        wait_for(lambda: [one for one in self.cluster.get("/v1/changes?limit=0")["changes"] if one["state"] == "trial"],
                 "the trial")
        return command

    def test_n1675_a_change_that_is_replaced_has_retired_nothing(self):
        command = self.begin_trial(self.new, *PRUNE, "--atomic")
        self.apply([self.new, attached("old", "v1")], "--atomic", "--no-wait")
        self.mood("cam-2", "")
        code, said = self.outcome(command)
        self.assertEqual((code, said["old"]), (3, ("refused", "superseded")))

    def test_n1676_another_cycle_supersedes_nothing(self):
        self.stop_old_line()
        command = self.begin_trial(attached("old", "v2"))
        layout = self.layout()
        self.cluster.cli("plant", "-f", self.file({**layout, "cycle_us": layout["hyperperiod_us"]}))
        self.mood("cam-1", "")
        self.assertEqual(self.outcome(command), (0, {"old": ("moved", "running")}))

    def test_n1865_the_spec_that_runs_is_no_part_of_a_change_that_is_being_aborted(self):
        self.stop_old_line()
        self.apply(attached("old", "v2"), "--no-wait")
        change = self.status("old")["change_id"]
        wait_for(lambda: self.cluster.get(f"/v1/changes/{change}")["state"] == "trial", "the trial")
        cancel = self.begin("cancel", "--id", change)
        wait_for(lambda: self.status("old")["spec"]["stages"][0]["program"] == "v1", "the cancel")
        self.assertIn("1 unchanged", self.apply(attached("old", "v1"), "--atomic").stdout)
        cancel.wait()

    def test_n1678_a_new_cable_is_no_bad_input(self):
        def large(program):
            return attached("old", program, stages=[{"program": program, "wcet_us": 10_000, "out_bytes": 16,
                                                     "memory_mb": 6000}])
        self.apply(large("v1"))
        self.stop_old_line()
        command = self.begin_trial(large("v2"), "--interrupt")
        layout = self.layout()
        cables = [link for link in layout["links"] if "edge-1" in (link["a"], link["b"])]
        layout["links"].append({**cables[0], "id": "second"})
        self.cluster.cli("plant", "-f", self.file(layout))
        self.cluster.cli("drain", *(link["id"] for link in cables), "--no-wait")
        wait_for(lambda: '"second"' in json.dumps(self.status("old")), "a grant on the new cable")
        self.mood("cam-1", "")
        self.assertEqual(self.outcome(command), (0, {"old": ("moved", "running")}))


class TimedChanges(lines.Commands):
    def test_n1677_n1711_a_correction_to_what_runs_cancels_the_changeover(self):
        at = ("--at", in_seconds(3600))
        self.apply([simulated("old"), simulated("moves")])
        tomorrow = ("-f", self.file([simulated("new"), simulated("moves", bytes=100)]), *PRUNE, *at)
        self.cluster.cli("apply", *tomorrow)
        self.assertIn("3 unchanged", self.cluster.cli("plan", *tomorrow).stdout)  # N1668
        today = ("-f", self.file([simulated("old"), simulated("moves")]), *PRUNE, *at)
        self.assertIn("3 to cancel", self.cluster.cli("plan", *today, expect=1).stdout)
        self.assertIn("3 cancelled", self.cluster.cli("apply", *today).stdout)
        self.assertEqual(self.timed_parts(), [])


class Unconfirmed(lines.Commands):
    def start(self, layout=None, **options):
        return super().start(layout, **{**options, "agents": 6})

    def test_n1710_a_timed_retire_waits_for_its_source(self):
        self.apply([simulated("weld"), simulated("gate")])
        self.cluster.cli("retire", "gate", "--at", "+1h")
        self.tell_agent("cut", "cell")
        done = self.cluster.cli("retire", "weld", "--at", "+2h", "--timeout", "1s", expect=5)
        self.assertIn("cam-1", done.stderr)

    def test_n1710_but_not_for_one_that_has_failed(self):
        self.apply(simulated("weld"))
        self.cluster.kill(self.cluster.agent("cell"))
        self.await_state("weld", "revoked")
        self.cluster.cli("retire", "weld", "--at", "+1h")

    def test_n1860_a_second_cancel_of_a_time_tells_of_the_first(self):
        at = in_seconds(3600)
        self.apply(simulated("new"), "--at", at)
        self.tell_agent("cut", "cell")
        for time_given in [at], [at], []:
            done = self.cluster.cli("cancel", *time_given, "--timeout", "1s", expect=5)
            self.assertIn("Not confirmed by cam-1", done.stderr)
        self.tell_agent("restore", "cell")
        for _ in range(2):
            self.assertIn("Cancelled", self.cluster.cli("cancel", at, "--timeout", "1m").stdout)

    def test_n1860_not_if_another_of_that_time_has_been_made_since(self):
        at = in_seconds(20 if harness.SANITIZED else 6)
        self.apply(simulated("new"), "--at", at)
        self.cluster.cli("cancel", at)
        self.apply(simulated("new"), "--at", at)
        self.await_state("new", "running")
        self.cluster.cli("cancel", at, expect=2)


class Files(lines.Commands):
    def test_n1687_retire_takes_a_listed_chain_whose_node_is_gone(self):
        self.apply(simulated("weld", ["edge-3"]))
        self.cluster.silence("edge-3")
        self.await_state("weld", "revoked")
        wait_for(lambda: not self.status("weld")["grants"] and not self.status("weld").get("reserved"), "its room")
        self.cluster.cli("plant", "-f", self.file(harness.plant(edges=2)))
        self.cluster.cli("retire", "-f", self.file(self.cluster.cli_json("get", "--state", "revoked")))
        self.assertEqual(self.states("weld"), ["retired"])

    def test_n1689_plan_takes_an_id_as_often_as_apply(self):
        def put(name, size):
            return {"op": "put", "chain": simulated(name, bytes=size)}
        file = self.file([put("a", 1), {"op": "retire", "id": "a"}, put("a", 2), put("b", 1), put("b", 2),
                          {"op": "retire", "id": "a"}, {"op": "retire", "id": "a"}])
        planned = self.cluster.cli_json("plan", "-f", file, "--save", self.back, expect=1)["results"]
        made = self.cluster.cli_json("apply", "-f", self.back)["results"]
        for results in planned, made:
            self.assertEqual([one["change"] for one in results],
                             ["added", "retired", "added", "added", "moved", "retired", "absent"])


class SlowMoves(lines.Commands):
    def layout(self):
        return harness.plant(edges=2, lanes=1)

    def test_u39_a_command_waits_for_the_chains_that_make_room(self):
        small = simulated("small", None, 5_000_000)
        small["stages"][0]["wcet_us"] = 5000
        self.apply(small)
        for options in [], ["--atomic"]:
            [node] = harness.edge_nodes(wait_for(lambda: len((now := self.status("small"))["grants"]) == 1 and now))
            self.apply(harness.chain("big", 8000, [node]), "--make-room", "--request-timeout", "3s", *options)
            self.cluster.cli("retire", "big")
            wait_for(lambda: not self.status("big")["grants"], "its room to be free")
        [node] = harness.edge_nodes(wait_for(lambda: len((now := self.status("small"))["grants"]) == 1 and now))
        layout = self.layout()
        for parts in "nodes", "links":
            layout[parts] = [part for part in layout[parts] if node not in part["id"]]
        self.cluster.cli("plant", "-f", self.file(layout), "--make-room", "--request-timeout", "3s")


class LostControllers(harness.TestCase):
    def start_command(self, cluster, *arguments):
        self.cluster = cluster
        return lines.Commands.begin(self, *arguments)

    def test_n1680_a_wait_that_fails_does_not_say_that_nothing_was_changed(self):
        cluster = self.start(agents=1)
        cluster.put(simulated("weld", ["edge-1", "edge-2"], 3_000_000), wait="running")
        [node] = harness.edge_nodes(cluster.status("weld"))
        slow = self.write("slow.json", simulated("more", ["edge-3"], 50_000_000))
        commands = [self.start_command(cluster, *arguments, "--request-timeout", "5s")
                    for arguments in (["apply", "-f", slow], ["drain", node])]
        wait_for(lambda: len(cluster.status("weld")["grants"]) == 2 and cluster.get("/v1/chains")["total"] == 2, "both")
        time.sleep(0.5)  # for their answers to arrive
        for index in 1, 2:
            cluster.kill(cluster.controller(index))
        for command in commands:
            said = "".join(command.communicate(timeout=harness.PATIENCE_S))
            self.assertNotIn("nothing was changed", said)
            self.assertEqual(command.returncode, 5, said)

    def test_u30_u40_watch_tells_of_the_chains_that_ended_in_a_gap(self):
        cluster = self.start(controllers=1, agents=1)
        cluster.put(simulated("retired"), wait="running")
        cluster.cli("backup", self.folder / "backup")
        cluster.put(simulated("lost"), wait="running")
        watch = self.start_command(cluster, "watch", "retired", "lost", "--list", "--count", 4)
        self.assertEqual([json.loads(watch.stdout.readline())["state"] for _ in range(2)], ["running"] * 2)
        watch.send_signal(signal.SIGSTOP)
        controller = cluster.controller(0)
        cluster.kill(controller)
        harness.run("init", "--data-dir", controller["data_dir"], "--replace", "--backup", self.folder / "backup")
        cluster.restart(controller)
        cluster.call("DELETE", "/v1/chains/retired")
        wait_for(lambda: not cluster.get("/v1/ledger")["chains"], "the retired chain to drain")
        watch.send_signal(signal.SIGCONT)
        said, remarks = watch.communicate(timeout=20)
        self.assertEqual({one["id"]: one["state"] for one in map(json.loads, said.splitlines())},
                         {"retired": "retired", "lost": "gone"})
        self.assertNotIn("nothing missed", remarks)
