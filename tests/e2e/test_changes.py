"""A change is kept whole or not made, says what it waits for, and is never called done before it is."""
import concurrent.futures
import json
import subprocess
import sys
import time
from pathlib import Path

import harness
from harness import chain, wait_for
from test_agent import ask
from test_real_frames import plant
from test_timed import in_seconds

PRUNE = ("--prune", "-l", "line=4")


def line(name, program, camera="cam-1", **fields):
    return chain(name, **{"attached": True, "source": camera, "bytes": 100, "deadline_us": 1_000_000,
                          "stages": [{"program": program, "wcet_us": 10_000, "out_bytes": 16}], **fields})


def large(program):
    """Two of these do not fit on one node."""
    spec = line("two", program, "cam-2")
    spec["stages"][0]["memory_mb"] = 6000
    return spec


def filling(name, wcet_us, **fields):
    return chain(name, wcet_us=wcet_us, on=["edge-1"], deadline_us=100_000, **fields)


def put(spec, **options):
    return {"op": "put", "chain": spec, **options}


def retire(name):
    return {"op": "retire", "id": name}


class Changes(harness.TestCase):
    def send(self, *steps, **more):
        return self.cluster.call("POST", "/v1/changeovers", {"atomic": True, "changes": steps, **more})["change_id"]

    def change(self, number):
        return self.cluster.get(f"/v1/changes/{number}")

    def await_change(self, number, state, **fields):
        wanted = {"state": state, **fields}
        return wait_for(lambda: (now := self.change(number)) | wanted == now and now, f"change {number} to be {wanted}")

    def attention(self):
        return {problem["kind"]: problem for problem in self.cluster.get("/v1/cluster")["attention"]}

    def apply(self, content, *options, **keywords):
        return self.cluster.cli("apply", "-f", self.write("chains.json", content), *options, **keywords)

    def begin(self, *arguments):
        child = self.enterContext(subprocess.Popen([harness.BINARY, *arguments, "--dir", self.cluster.dir], text=True,
                                                   stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
        self.addCleanup(child.kill)
        return child

    def reuse_a_part_of_a_lane(self):
        """Opens a changeover in which `new` takes about half of the room of `old`."""
        self.cluster = cluster = self.start(harness.plant(lanes=1), controllers=1, agents=1, traffic=0)
        for spec in filling("old", 8000, priority=9), chain("slow", on=["edge-2"]):
            cluster.put(spec, wait="running")
        slow = chain("slow", stages=[{"wcet_us": 1000, "out_bytes": 64, "on": ["edge-3"], "startup_us": 50_000_000}])
        return self.send(retire("old"), put(filling("new", 3000)), put(slow))


class TwoLines(Changes):
    """Two lines, `one` and `two`, run the model v1. The model v2 is sound, and `bad` fails every frame."""

    def setUp(self):
        super().setUp()
        layout = plant()
        next(node for node in layout["nodes"] if node["id"] == "edge-1")["memory_mb"] = 8000
        self.cluster = self.start(layout, controllers=1, agents=1)
        self.programs = {}
        self.mood("edge-2", "fails")
        self.attach(("stage", "edge-1", "v1"), ("stage", "edge-1", "v2"), ("stage", "edge-2", "bad"),
                    ("source", "cam-1", "one"), ("sink", "plc-1", "one"),
                    ("source", "cam-2", "two"), ("sink", "plc-1", "two"))
        self.apply([line("one", "v1"), line("two", "v1", "cam-2", labels={"line": "4"})])

    def attach(self, *programs):
        for role, node, name in programs:
            with (self.folder / f"{role}-{name}").open("a") as log:
                child = subprocess.Popen([sys.executable, "-B", Path(__file__).with_name("moody_program.py"),
                                          self.cluster.folder, role, node, name], stdout=log)
            self.addCleanup(child.wait)
            self.addCleanup(child.kill)
            self.programs[role, node, name] = child
        wait_for(lambda: set(programs) <= {(one["role"], one["node"], one["name"]) for one in
                                           self.cluster.get("/v1/cluster")["programs"] if one["processes"]}, "programs")

    def mood(self, node, mood):
        (self.cluster.folder / "mood").write_text(mood)
        (self.cluster.folder / "mood").rename(self.cluster.folder / node)

    def heard(self, name):
        """What that chain's PLC was told in each period: the model that made the result, or the cause."""
        words = map(json.loads, (self.folder / f"sink-{name}").read_text().split("\n")[:-1])
        return [word["cause"] or word["program"] for word in words]

    def hear(self, name, word):
        before = len(self.heard(name))
        wait_for(lambda: self.heard(name)[before:][-3:] == [word] * 3, f"the PLC of {name} to hear {word}")

    def stop_line_two(self):
        self.mood("cam-2", "skips")
        self.hear("two", "nothing")

    def begin_trial_of_both(self, model, *more):
        self.stop_line_two()
        number = self.send(put(line("one", "v2")), put(line("two", model, "cam-2")), *more)
        self.await_change(number, "trial", untested=[model], unconfirmed=[])
        return number


class Trials(TwoLines):
    def test_a_trial_on_a_stopped_line_says_everywhere_what_it_waits_for_until_it_is_committed(self):
        self.stop_line_two()
        done = self.apply(line("two", "v2", "cam-2"), "--timeout", "3s", expect=5)
        number = self.cluster.status("two")["change_id"]
        self.await_change(number, "trial", chains=["two"], untested=["v2"], unconfirmed=[])
        self.assertEqual(wait_for(lambda: self.attention().get("untested"), "attention")["names"], [str(number)])
        self.assertNotIn("Done", done.stdout)
        for said in (done.stderr, self.cluster.cli("status", expect=1).stdout, self.cluster.cli("get").stdout,
                     self.cluster.cli("explain", "two").stdout, self.cluster.cli("changes", number).stdout):
            self.assertIn("waits for v2 to answer a real frame", said)
        metrics = self.cluster.get("/metrics").decode()
        self.assertIn(f'hollowmere_attention_for{{subject="change",kind="untested",name="{number}"}} 1', metrics)
        self.assertIn('hollowmere_open_changes{state="trial"} 1', metrics)
        self.assertIn("v2", self.cluster.cli("commit", number, "-m", "tried offline").stderr)
        self.assertEqual(self.change(number)["state"], "committed")
        self.assertNotIn("change_id", self.cluster.wait_state("two", "running"))
        self.assertEqual(self.attention().keys() - harness.LATENESS, set())
        self.assertRegex(self.cluster.cli("history").stdout, rf"admin +committed .*change {number}.*tried offline")
        self.assertIn("out_of_step", self.cluster.cli("cancel", "--id", number, expect=3).stderr)

    def test_a_cancel_takes_back_a_whole_changeover_that_is_on_trial(self):
        number = self.begin_trial_of_both("v2")
        self.hear("one", "v2")
        refusal = self.cluster.put(line("one", "v2", bytes=200), expect=409)
        self.assertEqual(refusal["reason"], "change_open")
        self.assertIn(str(number), refusal["message"])
        self.assertEqual(self.cluster.call("DELETE", f"/v1/changes/{number}")["state"], "aborted")
        self.hear("one", "v1")
        self.assertEqual(self.cluster.status("one")["failed_change"]["reason"], "cancelled")

    def test_a_late_camera_on_a_stopped_line_fails_no_trial(self):
        number = self.begin_trial_of_both("v2")
        self.mood("cam-2", "hangs")
        before = len(self.heard("two"))
        wait_for(lambda: sum(word != "nothing" for word in self.heard("two")[before:]) >= 3, "three missed periods")
        self.mood("cam-2", "")
        self.await_change(number, "committed")

    def test_a_corrected_changeover_is_still_all_or_nothing_and_a_retire_holds(self):
        self.cluster.put(chain("old", deadline_us=1_000_000), wait="running")
        self.cluster.put(chain("ended", deadline_us=1_000_000), wait="running")
        first = self.begin_trial_of_both("bad", retire("old"), retire("ended"))
        self.cluster.cli("retire", "ended")
        second = self.send(put(line("one", "v2")), put(line("two", "bad", "cam-2", bytes=200)), retire("old"))
        self.await_change(first, "aborted", reason="superseded")
        self.mood("cam-2", "")
        self.await_change(second, "aborted", reason="no_result", failed_chain="two")
        for name in "one", "two":
            self.hear(name, "v1")
        self.cluster.wait_state("old", "running")
        self.assertEqual(self.cluster.status("ended")["state"], "retired")

    def test_a_successor_with_a_new_id_replaces_no_chain_before_it_has_been_tried(self):
        self.stop_line_two()
        self.attach(("source", "cam-2", "wide"), ("sink", "plc-1", "wide"))
        successor = line("wide", "bad", "cam-2", labels={"line": "4"})
        self.assertIn("1 kept", self.apply(successor, *PRUNE, "--timeout", "3s", expect=5).stdout)
        self.cluster.cli("retire", "wide")
        self.assertNotIn("Done", self.apply(successor, *PRUNE, "--atomic", "--no-wait").stdout)
        number = self.cluster.status("wide")["change_id"]
        wait_for(lambda: "untested" in self.attention(), "the trial to wait")
        self.mood("cam-2", "")
        self.await_change(number, "aborted")
        self.hear("two", "v1")

    def test_a_timed_successor_whose_camera_starts_late_is_still_tried(self):
        self.attach(("sink", "plc-1", "wide"))
        at = in_seconds(10 if harness.SANITIZED else 3)
        number = self.send(retire("two"), put(line("wide", "bad", "cam-2")), at=at)
        self.await_change(number, "trial")
        self.attach(("source", "cam-2", "wide"))
        self.await_change(number, "aborted", reason="no_result")
        self.hear("two", "v1")

    def test_a_dead_old_model_needs_attention_during_a_trial(self):
        self.begin_trial_of_both("v2")
        self.programs["stage", "edge-1", "v1"].kill()
        wait_for(lambda: self.attention().get("no_way_back", {}).get("names") == ["one", "two"], "attention")

    def test_a_waiting_apply_puts_the_old_spec_again_after_an_interruption_that_fails(self):
        self.attach(("stage", "edge-1", "broken"))
        self.apply([retire("one"), large("v1")])
        self.stop_line_two()
        self.assertIn("fit with interrupt", self.apply(large("broken"), "--atomic", expect=3).stderr)
        command = self.begin("apply", "-f", self.write("swap.json", large("broken")), "--atomic", "--interrupt")
        [number] = wait_for(lambda: self.attention().get("untested"), "the trial to wait")["names"]
        self.assertEqual(self.cluster.call("DELETE", f"/v1/changes/{number}", expect=409)["reason"], "out_of_step")
        self.mood("cam-2", "")
        self.assertIn("no_result", command.communicate(timeout=harness.PATIENCE_S)[0])
        self.assertEqual(command.returncode, 3)
        self.hear("two", "v1")

    def test_an_interruption_that_fails_with_no_command_waiting_is_not_committed_and_says_so(self):
        self.attach(("stage", "edge-1", "broken"))
        self.apply([retire("one"), large("v1")])
        number = self.send(put(large("broken"), interrupt=True))
        self.await_change(number, "trial", reason="no_result")
        wait_for(lambda: self.cluster.get("/v1/chains/two").get("reason") == "failing", "the chain to say why")
        self.assertEqual(self.cluster.get("/v1/chains/two")["state"], "admitted")
        self.assertEqual(self.attention()["without_results"]["names"], ["two"])

    def test_a_drain_ends_on_a_stopped_line_and_says_what_is_untested(self):
        self.attach(("stage", "edge-3", "v1"))
        self.stop_line_two()
        said = self.cluster.cli("drain", "edge-1", "--timeout", f"{harness.PATIENCE_S}s").stdout
        self.assertIn("two has had no real frame in its new place. Untested there: v1.", said)
        self.assertNotIn("one has had", said)
        self.mood("cam-2", "")
        wait_for(lambda: "untested" not in self.cluster.status("two"), "a frame to try it")

    def test_a_change_of_the_plant_moves_a_chain_whose_cameras_program_is_off(self):
        self.attach(("stage", "edge-3", "v1"))
        self.programs["source", "cam-2", "two"].kill()
        wait_for(lambda: self.cluster.status("two").get("source_missing"), "the camera to be missed")
        layout = plant()
        for parts in "nodes", "links":
            layout[parts] = [part for part in layout[parts] if "edge-1" not in part["id"]]
        done = self.cluster.cli_json("plant", "-f", self.write("plant.json", layout), "--make-room")
        self.assertEqual(done["moved"], ["one", "two"])


class Confirmations(Changes):
    def setUp(self):
        super().setUp()
        self.cluster = self.start(controllers=1, agents=6)
        self.made = self.cluster.put(chain("weld"), wait="running")["change_id"]

    def tell_the_cameras_agent(self, operation):
        self.assertEqual(ask(self.cluster.agent("cell"), json.dumps({"op": operation})), "ok")

    def test_a_healthy_plant_confirms_at_once(self):
        number = self.send(put(chain("weld", 2000)), put(chain("new")), at=in_seconds(3600))
        self.assertIn("at", self.await_change(number, "armed", unconfirmed=[], untested=[]))
        self.assertEqual([(one["id"], one["state"]) for one in self.cluster.cli_json("changes")["changes"]],
                         [(self.made, "committed"), (number, "armed")])
        self.assertIn("out_of_step", self.cluster.cli("commit", number, expect=3).stderr)
        for _ in range(2):
            self.assertEqual(self.cluster.call("DELETE", f"/v1/changes/{number}")["state"], "aborted")
        self.assertIn("Done: 1 retired", self.cluster.cli("retire", "weld").stdout)
        self.assertNotIn("unconfirmed", self.cluster.status("weld"))
        for command in ["changes"], ["commit"], ["cancel", "--id"]:
            for unknown in 10**9, "latest":
                self.cluster.cli(*command, unknown, expect=2)

    def test_a_cancel_is_not_done_until_its_source_has_confirmed_it(self):
        number = self.send(put(chain("new")), at=in_seconds(3600))
        self.await_change(number, "armed", unconfirmed=[])
        self.tell_the_cameras_agent("cut")
        done = self.cluster.cli("cancel", "--timeout", "1s", expect=5)
        self.assertNotIn("Cancelled", done.stdout)
        self.assertIn("Not confirmed by cam-1", done.stderr)
        answer = self.cluster.call("DELETE", f"/v1/changes/{number}", expect=202)
        self.assertEqual((answer["state"], answer["unconfirmed"]), ("aborting", ["cam-1"]))
        self.assertIn("cam-1", self.attention()["unconfirmed"]["message"])
        self.tell_the_cameras_agent("restore")
        self.assertIn("Cancelled", self.cluster.cli("cancel", "--id", number, "--timeout", "1m").stdout)
        self.assertEqual(self.change(number)["state"], "aborted")

    def test_n1666_nor_is_a_second_cancel_of_all(self):
        self.await_change(self.send(put(chain("new")), at=in_seconds(3600)), "armed", unconfirmed=[])
        self.tell_the_cameras_agent("cut")
        for _ in range(2):
            done = self.cluster.cli("cancel", "--all", "--timeout", "1s", expect=5)
            self.assertIn("Not confirmed by cam-1", done.stderr)
        self.tell_the_cameras_agent("restore")
        self.cluster.cli("cancel", "--all", "--timeout", "1m")

    def test_n1805_nor_is_a_cancel_of_all_after_a_correction_that_left_nothing_to_do(self):
        at, present = in_seconds(3600), self.cluster.status("weld")["spec"]
        self.await_change(self.send(put({**present, "bytes": 777}), at=at), "armed", unconfirmed=[])
        self.tell_the_cameras_agent("cut")
        self.cluster.call("POST", "/v1/changeovers", {"at": at, "changes": [put(present)]})
        self.assertIn("Not confirmed by cam-1", self.cluster.cli("cancel", "--all", "--timeout", "1s", expect=5).stderr)

    def test_n1665_the_cancel_of_a_corrected_change_names_the_correction(self):
        at = in_seconds(3600)
        first, second = (self.send(put(chain("new", priority=priority)), at=at) for priority in (1, 2))
        done = self.cluster.cli("cancel", "--id", first, expect=3)
        self.assertNotIn("Cancelled", done.stdout)
        self.assertIn(f"change {second} has taken its place", done.stdout)

    def test_n1679_a_cancel_of_all_goes_on_past_a_changeover_that_has_gone(self):
        numbers = [self.send(put(chain(f"new-{n}")), at=in_seconds(3600 + 60 * n)) for n in range(5)]
        for number in numbers:
            self.await_change(number, "armed", unconfirmed=[])
        self.tell_the_cameras_agent("cut")  # so that each cancel takes a second
        with concurrent.futures.ThreadPoolExecutor() as pool:
            command = pool.submit(self.cluster.cli, "cancel", "--all", "--timeout", "1s", expect=None)
            self.await_change(numbers[0], "aborting")
            self.cluster.call("DELETE", f"/v1/changes/{numbers[3]}", expect=202)
        self.assertIn(command.result().returncode, (3, 5))
        self.assertEqual({self.change(number)["state"] for number in numbers}, {"aborting"})
        self.assertGreaterEqual(command.result().stdout.count("is recorded"), 4)

    def test_a_retire_is_not_done_until_its_source_has_confirmed_it(self):
        self.tell_the_cameras_agent("cut")
        for _ in range(2):
            done = self.cluster.cli("retire", "weld", "--timeout", "1s", expect=5)
            self.assertNotIn("Done", done.stdout)
            self.assertIn("Not confirmed by cam-1", done.stderr)
        status = self.cluster.status("weld")
        self.assertEqual((status["state"], status["unconfirmed"]), ("retired", ["cam-1"]))
        self.assertEqual([grant["phase"] for grant in status["grants"]], ["draining"])
        self.tell_the_cameras_agent("restore")
        wait_for(lambda: not self.cluster.status("weld")["grants"], "the room to be freed")

    def test_a_change_names_an_agent_that_is_lost_while_it_prepares(self):
        slow = chain("weld", stages=[{"wcet_us": 1000, "out_bytes": 64, "program": "slow", "startup_us": 50_000_000}])
        number = self.cluster.put(slow)["change_id"]
        self.tell_the_cameras_agent("cut")
        wait_for(lambda: "to be heard" in self.cluster.cli("explain", "weld").stdout, "the agent to be named")
        self.assertIn("to be heard", self.change(number)["waiting"])

    def test_a_failed_source_is_named_and_holds_up_nothing(self):
        number = self.send(put(chain("new")), at=in_seconds(3600))
        self.await_change(number, "armed", unconfirmed=[])
        self.cluster.kill(self.cluster.agent("cell"))
        done = self.cluster.cli("cancel", "--timeout", "1m")
        self.assertEqual(self.change(number)["state"], "aborted")
        self.assertIn("cam-1, which failed", done.stderr)

    def test_apply_does_not_call_a_changeover_set_that_was_cancelled_meanwhile(self):
        slow = chain("weld", stages=[{"wcet_us": 1000, "out_bytes": 64, "program": "slow", "startup_us": 50_000_000}])
        command = self.begin("apply", "-f", self.write("slow.json", slow), "--at", "+1h")
        wait_for(lambda: "next" in self.cluster.status("weld"), "the changeover")
        self.cluster.cli("cancel")
        said = command.communicate(timeout=harness.PATIENCE_S)[0]
        self.assertEqual(command.returncode, 3)
        self.assertRegex(said, r"(?s)cancelled.*Not set for")


class Aborts(Changes):
    def test_the_history_tells_of_a_retired_chain_that_an_abort_finds_revoked(self):
        self.cluster = self.start(harness.plant(edges=2), controllers=1, traffic=0)
        for name, edge in ("weld", "edge-1"), ("old", "edge-2"):
            self.cluster.put(chain(name, on=[edge]), wait="running")
        slow = chain("weld", 2000, on=["edge-1"])
        slow["stages"][0]["startup_us"] = 60_000_000
        number = self.send(put(slow), retire("old"))
        self.cluster.kill(self.cluster.agent("edge-2"))
        wait_for(lambda: "failed" in self.attention() and not self.cluster.status("old")["grants"], "its place to go")
        time.sleep(2)  # nothing shows when it has had its last try
        self.cluster.cli("cancel", "--id", number)
        self.cluster.wait_state("old", "revoked")
        told = self.cluster.get("/v1/history?chain=old")["entries"]
        self.assertEqual([entry["state"] for entry in told if "state" in entry], ["revoked"])

    def test_an_abort_brings_back_a_chain_though_the_plant_has_changed_meanwhile(self):
        number = self.reuse_a_part_of_a_lane()
        layout = self.cluster.get("/v1/plant")
        layout.pop("version", None)
        next(node for node in layout["nodes"] if node["id"] == "edge-2")["memory_mb"] = 8000
        self.cluster.call("PUT", "/v1/plant", layout)
        self.cluster.put(filling("thief", 3000, priority=0), expect=409)
        self.cluster.cli("cancel", "--id", number)
        self.cluster.wait_state("old", "running")

    def test_an_abort_brings_back_a_chain_whose_room_the_changeover_had_reused_in_part(self):
        number = self.reuse_a_part_of_a_lane()
        thief = self.cluster.request("PUT", "/v1/chains/thief", filling("thief", 3000, priority=0))
        self.assertEqual((thief.status, thief.body.get("reason")), (409, "no_room"))
        self.cluster.cli("cancel", "--id", number)
        self.cluster.wait_state("old", "running")
        self.cluster.verify()
