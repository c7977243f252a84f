"""Triggered chains with real processes, through both SDKs. tests/simulation/parts_test.cpp judges their times."""
import collections
import itertools
import json
import os
import subprocess
import sys
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import harness
from harness import wait_for

ROOT = Path(__file__).parents[2]
sys.path.insert(0, str(ROOT / "sdk"))
import check_ledger  # noqa: E402
import hollowmere  # noqa: E402
from checker.rules import parts  # noqa: E402

GAP_US, DEADLINE_US = 100_000, 2_000_000
MODEL = """
import hollowmere, json, sys
for turn in hollowmere.stage(sys.argv[1], "m"):
    answer = json.dumps([bytes(turn.input[:len(turn.tag)]).decode(), turn.params]).encode()
    turn.fail() if turn.params == "fail" else turn.send(answer)
"""
C_SOURCE = r"""
#include <hollowmere.h>
int main(void) {
  static struct hm_program source;
  static char large[200001], tag[65];
  struct hm_turn turn;
  hm_open(&source, HM_SOURCE, "cam-1", "c", NULL);
  while (!hm_is_served(&source)) hm_next(&source, &turn, 10);
  puts(hm_uptake_text(hm_push(&source, "a", 1, 0, tag, sizeof tag, NULL)));
  puts(hm_uptake_text(hm_push(&source, "a", 1, 0, "a", 1, "3")));
  puts(hm_uptake_text(hm_push(&source, "a", 1, INT64_MAX / 2, "a", 1, NULL)));
  puts(hm_uptake_text(hm_push(&source, large, sizeof large, 0, "a", 1, NULL)));
  fflush(stdout);
  for (int left = 600; left > 0; --left, usleep(200000)) {
    if (left % 5 == 0) hm_push(&source, NULL, 0, 0, "none", 4, NULL);
    else hm_push(&source, "good", 4, 0, "good", 4, "2");
  }
}
"""
C_SINK = r"""
#include <hollowmere.h>
int main(void) {
  static struct hm_program sink;
  struct hm_turn word;
  hm_open(&sink, HM_SINK, "plc-1", "c", NULL);
  sink.watches_path = 1;
  for (;;) {
    if (!hm_next(&sink, &word, -1)) continue;
    if (word.may_have_skipped) puts("unknown");
    printf("%s %s %d %.*s\n", word.tag ? word.tag : "path", hm_cause_name(word.cause), word.taken_us != 0,
           (int)word.input_length, (const char*)word.input);
    fflush(stdout);
  }
}
"""


def plant():
    layout = harness.plant(edges=2, cycle_us=GAP_US, slot_us=500, jitter={"host": {"table": [[100_000, 0]]}})
    for part in layout["links"] + [node for node in layout["nodes"] if node["kind"] != "switch"]:
        part["jitter"] = "host"
    return layout


def chain(**fields):
    rate = {} if "pool" in fields else {"trigger": {"min_gap_us": GAP_US, "burst": 3}}
    return {"id": "c", "attached": True, "source": "cam-1", "sink": "plc-1", "deadline_us": DEADLINE_US,
            "bytes": 200_000, **rate, "params": "plain", "recipes": {"2": {"gain": 2}, "f": "fail"},
            "stages": [{"program": "m", "wcet_us": 20_000, "out_bytes": 100}], **fields}


class Programs(harness.TestCase):
    def setUp(self):
        self.cluster = self.start(plant(), controllers=1, agents=1)
        self.entries = {"push": [], "part": []}
        for edge in ("edge-1", "edge-2"):
            self.spawn(sys.executable, "-c", MODEL, edge)
        wait_for(lambda: len(self.cluster.cli_json("status", expect=None)["programs"]) == 2, "the models")

    def spawn(self, *command, **options):
        environment = {**os.environ, "HOLLOWMERE_DIR": str(self.cluster.dir), "PYTHONPATH": str(ROOT / "sdk"),
                       "PYTHONDONTWRITEBYTECODE": "1"}
        child = self.enterContext(subprocess.Popen(command, env=environment, **options))
        self.addCleanup(child.kill)
        return child

    def run_in_python(self, **fields):
        self.source = hollowmere.source("cam-1", "c", self.cluster.dir)
        self.addCleanup(self.source.close)
        self.assertFalse(self.source.push(b"", tag=b"before the chain"))
        is_over = threading.Event()
        sink = threading.Thread(target=self.listen, args=[is_over])
        sink.start()
        self.addCleanup(sink.join)
        self.addCleanup(is_over.set)
        wait_for(lambda: "sink" in [one["role"] for one in self.cluster.get("/v1/cluster")["programs"]], "the sink")
        self.cluster.put(chain(**fields))
        self.cluster.wait_state("c", "running")
        self.assertTrue(self.source.wait(harness.PATIENCE_S))
        self.numbers = itertools.count()

    def listen(self, is_over):
        sink = hollowmere.sink("plc-1", "c", self.cluster.dir)
        while not is_over.is_set():
            if word := sink.next(0.05):
                content, params = (None, None) if word.cause else json.loads(bytes(word.payload))
                self.entries["part"].append({
                    "chain": "c", "node": "plc-1", "host": "", "at": time.monotonic(), "tag": word.tag.decode(),
                    "cause": word.cause, "skipped": word.skipped, "may_have_skipped": word.may_have_skipped,
                    "content": content, "params": params, "taken_us": word.taken_us,
                    "deadline_us": word.deadline_us - word.taken_us})
        sink.close()

    def push(self, recipe=None, size=100):
        tag, taken_us = str(next(self.numbers)), hollowmere.now_us()
        is_taken = self.source.push(tag.encode().ljust(size), taken_us, tag.encode(), recipe)
        self.entries["push"].append({"chain": "c", "tag": tag, "taken_us": taken_us, "host": "",
                                     "is_taken": is_taken or (None if self.source.problem else False)})
        return tag

    def push_until(self, cause, **options):
        """Gives the first word with that cause, of the parts that it pushes."""
        tags = set()

        def found():
            tags.add(self.push(**options))
            time.sleep(1.5 * GAP_US / 1e6)
            return next((word for word in self.entries["part"] if word["tag"] in tags and word["cause"] == cause), None)
        return wait_for(found, f"a part with the cause {cause}")

    def require_one_word_for_each_part(self):
        self.push_until(None)
        history = SimpleNamespace(entries={kind: list(entries) for kind, entries in self.entries.items()},
                                  cases=collections.Counter())
        self.assertEqual([found.message for rule in parts.RULES for found in rule(history)], [])
        words = history.entries["part"]
        self.assertEqual([word["may_have_skipped"] for word in words], [True] + [False] * (len(words) - 1))
        taken = [push["tag"] for push in history.entries["push"] if push["is_taken"]]
        self.assertEqual(taken[words[0]["skipped"]], words[0]["tag"])
        told = sum(1 + word["skipped"] for word in words)
        wait_for(lambda: self.cluster.get("/v1/delivery")["chains"][0].get("parts", 0) >= told, "the count of parts")
        [counts] = self.cluster.get("/v1/delivery")["chains"]
        self.assertLessEqual(counts["parts"], len(self.entries["push"]))
        self.assertLessEqual(counts["parts_on_time"], sum(not word["cause"] for word in self.entries["part"]) + 1)

    def test_each_part_has_its_tag_and_its_recipe_and_a_bad_one_is_refused(self):
        self.run_in_python()
        self.assertEqual(self.push_until(None)["params"], "plain")
        word = self.push_until(None, recipe="2", size=200_000)
        self.assertEqual((word["params"], word["deadline_us"]), ({"gain": 2}, DEADLINE_US))
        self.assertIsNotNone(self.push_until("failed", recipe="f")["taken_us"])
        for error, words, bad in [(ValueError, "the limit is 64", {"tag": bytes(65)}), (TypeError, "bytes", {"tag": 7}),
                                  (ValueError, "no recipe '3'", {"recipe": "3"}), (TypeError, "str", {"recipe": 2}),
                                  (ValueError, "now_us", {"taken_us": 2**62}),
                                  (ValueError, "larger", {"data": bytes(200_001)}),
                                  (ValueError, "larger", {"data": bytes(33 << 20)})]:
            self.source.wait(harness.PATIENCE_S)
            self.assertRaisesRegex(error, words, self.source.push, **{"data": b"x", **bad})
        self.require_one_word_for_each_part()

    def test_a_spec_keeps_the_standing_period_that_admission_has_chosen(self):
        spec = chain(attached=False, deadline_us=1_500_000, trigger={"min_gap_us": GAP_US, "burst": 9})
        self.cluster.cli("apply", "-f", self.write("c.json", spec))
        self.assertLess(self.cluster.status("c")["spec"]["period_us"], GAP_US)
        self.assertIn("unchanged", self.cluster.cli("apply", "-f", self.folder / "c.json").stdout)
        self.cluster.cli("apply", "-f", self.write("c.json", {**spec, "deadline_us": 2_500_000}))
        self.assertEqual(self.cluster.status("c")["spec"]["period_us"], GAP_US)
        self.cluster.verify()

    def test_each_part_has_one_word_through_a_flood_and_a_dead_node(self):
        self.run_in_python()
        for _ in range(300):
            self.push()
        self.push_until(None)
        wait_for(lambda: "beyond_rate" in [one["kind"] for one in self.cluster.get("/v1/chains/c/explain")["problems"]],
                 "the chain to be named")
        self.assertIn("more frames than its trigger allows (c)", self.cluster.cli("status", expect=1).stdout)
        self.push()
        self.cluster.silence(harness.edge_nodes(self.cluster.status("c"))[0])
        self.require_one_word_for_each_part()

    def test_a_pool_is_named_when_its_cameras_contradict_it(self):
        pool = {"cameras": 5, "min_gap_us": 20 * GAP_US}
        self.run_in_python(pool=pool)
        self.assertIn("unchanged", self.cluster.cli("apply", "-f", self.write("c.json", chain(pool=pool))).stdout)

        def is_named():
            for _ in range(10):
                self.push()
            return "beyond_pool" in [one["kind"] for one in self.cluster.get("/v1/chains/c/explain")["problems"]]
        wait_for(is_named, "the pool to be named")
        self.assertIn("more often than it declares, or together (c)", self.cluster.cli("status", expect=1).stdout)
        self.require_one_word_for_each_part()

    def test_the_same_in_c(self):
        for name, text in ("source", C_SOURCE), ("sink", C_SINK):
            subprocess.run(["cc", "-Wall", "-Wextra", "-Werror", f"-I{ROOT / 'sdk'}", "-o", self.folder / name,
                            self.write(f"{name}.c", text)], check=True)

        def lines(name):
            return (self.folder / f"{name}.out").read_text().splitlines()
        with open(self.folder / "sink.out", "w") as output:
            self.spawn(self.folder / "sink", stdout=output)
        wait_for(lambda: len(self.cluster.cli_json("status", expect=None)["programs"]) == 3, "the sink")
        with open(self.folder / "source.out", "w") as output:
            source = self.spawn(self.folder / "source", stdout=output)
        self.cluster.put(chain())
        wait_for(lambda: 'good ok 1 ["good", {"gain": 2}]' in lines("sink"), "a result")
        wait_for(lambda: "none failed 1 " in lines("sink"), "a part without a picture")
        for line, words in zip(lines("source"), ["longer than 64", "no such recipe", "clock", "larger"], strict=True):
            self.assertIn(words, line)
        self.assertEqual(lines("sink").count("unknown"), 1)
        source.kill()
        wait_for(lambda: "path absent 0 " in lines("sink")[-1:], "the sink to hear that the source has gone")


class Planning(harness.TestCase):
    def held(self, cameras, cycle_us, **spec):
        """On two servers behind ordinary switches. The outside checker must agree with each proof."""
        servers, devices = ["gpu-1", "gpu-2"], [f"cam-{number}" for number in range(cameras)]
        layout = {"cycle_us": cycle_us, "slot_us": 125, "clock_error_us": 500,
                  "jitter": {"host": {"table": [[5000, 0]]}},
                  "nodes": [{"id": "sw", "kind": "switch", "passive": True, "buffer_bytes": 1_000_000},
                            *({"id": name, "kind": "edge", "lanes": 1, "jitter": "host"} for name in servers),
                            *({"id": name, "kind": "device", "host": servers, "jitter": "host"}
                              for name in [*devices, "plc"])],
                  "links": [{"id": f"to-{name}", "a": "sw", "b": name, "mbps": mbps}
                            for names, mbps in ((servers, 10_000), (devices, 1000), (["plc"], 100)) for name in names]}
        chains = [{"id": name, "attached": True, "source": name, "sink": "plc", **spec} for name in devices]
        self.files = self.write("plant.json", layout), self.folder / "ledger.json"
        harness.run("schedule", self.files[0], self.write("chains.json", chains), "--ledger", self.files[1],
                    expect=None)
        ledger = json.loads(self.files[1].read_text())
        self.assertEqual(list(check_ledger.faults_of(layout, ledger)), [])
        harness.run("verify", *self.files)
        return ledger["chains"]

    def test_two_lanes_hold_twelve_photo_eyes_within_150_ms_of_each_trigger(self):
        held = self.held(13, 300_000, bytes=1280 * 1024, deadline_us=150_000, trigger={"min_gap_us": 300_000},
                         stages=[{"program": "m", "wcet_us": 15_000, "out_bytes": 16}])
        self.assertEqual([status["wait_us"] for status in held], [100_000] * 12)
        harness.run("simulate", *self.files, "--cycles", 100)
        self.assertRegex(harness.run("explain", "cam-0", "--plant", self.files[0], "--ledger", self.files[1]).stdout,
                         r"at each trigger.*\n(.*\n)+ +at cam-0 +100000")
        ledger = json.loads(self.files[1].read_text())
        ledger["chains"][0]["spec"]["trigger"]["burst"] = 2
        self.assertTrue(list(check_ledger.faults_of(json.loads(self.files[0].read_text()), ledger)))
        harness.run("verify", self.files[0], self.write("spoilt.json", ledger), expect=1)

    def test_one_lane_holds_the_seats_of_a_pool_of_1800_cameras(self):
        plant_file, ledger_file = ROOT / "examples/pool/plant.json", self.folder / "ledger.json"
        harness.run("schedule", plant_file, plant_file.with_name("chains.json"), "--ledger", ledger_file)
        ledger, layout = json.loads(ledger_file.read_text()), json.loads(plant_file.read_text())
        self.assertEqual([status["spec"]["trigger"] for status in ledger["chains"]],
                         [{"min_gap_us": 8000, "burst": 4}] * 16)
        self.assertEqual(list(check_ledger.faults_of(layout, ledger)), [])
        harness.run("verify", plant_file, ledger_file)
        self.assertRegex(harness.run("explain", "inspect-3", "--plant", plant_file, "--ledger", ledger_file).stdout,
                         "seat 3 of 16, for 1800 independent cameras.* at most 6e-06")
        ledger["chains"][0]["spec"]["pool"]["cameras"] = 1900
        self.assertTrue(list(check_ledger.faults_of(layout, ledger)))
        self.assertIn("pool", harness.run("verify", plant_file, self.write("spoilt.json", ledger), expect=1).stdout)

    def test_a_longer_path_gets_a_shorter_standing_period(self):
        held = self.held(1, 300_000, bytes=5_000_000, deadline_us=150_000, trigger={"min_gap_us": 3_600_000_000},
                         stages=[{"program": "m", "wcet_us": 15_000, "out_bytes": 16}])
        self.assertEqual([status["spec"]["period_us"] for status in held], [60_000])
