"""Why was that frame late? The commands, the API, the page, the metrics and the sinks' programs all tell."""
import datetime
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import harness
import test_page_truth
from harness import wait_for
from openapi_check import Description

SDK = Path(__file__).parents[2] / "sdk"
OLD_SDK = Path(__file__).parent / "fixtures/sdk-0.4.0"
PERIOD_US = 100_000
SOURCE = "import hollowmere\nfor turn in hollowmere.source('cam-1', 'c'): turn.send(b'x' * 5000)"
OLD_PICTURES = """
import hollowmere
for turn in hollowmere.source("cam-1", "c"):
    turn.send(b"x", taken_us=turn.release_us - 500_000)
"""
# It answers too late once for each of these files that it finds, and prints that frame's instance.
STAGE = """
import hollowmere, os, time
for turn in hollowmere.stage("edge-1", "surface"):
    for name, late_s in (("slow", 0.13), ("tardy", 0.01)):
        if os.path.exists(name):
            os.remove(name)
            print(turn.instance, flush=True)
            time.sleep(max(0, turn.finish_by_us - hollowmere.now_us()) / 1e6 + late_s)
    turn.send(b"ok")
"""
PYTHON_SINK = """
import hollowmere, sys
for result in hollowmere.sink(sys.argv[1], "c"):
    print(result.instance, result.cause or "ok", len(result.payload), getattr(result, "hop", None) or "", flush=True)
"""
C_SINK = r"""
#include <hollowmere.h>
int main(int count, char** arguments) {
  struct hm_program sink;
  struct hm_turn result;
  hm_open(&sink, HM_SINK, arguments[1], "c", NULL);
  for (;; fflush(stdout)) {
    if (hm_next(&sink, &result, -1))
      printf("%ld %s %zu %s\n", (long)result.instance, hm_cause_name(result.cause), result.input_length, HOP);
  }
}
"""
SINKS = ["python", "c", "old-python", "old-c"]


def plant(passive):
    """cam-1, two servers and four PLCs on one switch. If that is passive, edge-2 is the devices' host."""
    switch = {"passive": True, "buffer_bytes": 4_000_000} if passive else {}
    device = {"kind": "device", **({"host": ["edge-2"], "jitter": "host"} if passive else {})}
    nodes = [*({"id": name, "kind": "edge", "lanes": 1, "jitter": "host"} for name in ("edge-1", "edge-2")),
             *({"id": name, **device} for name in ("cam-1", *SINKS))]
    links = [{"id": f"to-{node['id']}", "a": "sw-1", "b": node["id"], "mbps": 1000,
              **({} if passive else {"jitter": "host"})} for node in nodes]
    return {"cycle_us": PERIOD_US, "slot_us": 500, "jitter": {"host": {"table": [[30_000, 0]]}},
            "nodes": [{"id": "sw-1", "kind": "switch", **switch}, *nodes], "links": links}


class Line(test_page_truth.Page):
    def start_line(self, passive=False, controllers=3):
        self.cluster = self.start(plant(passive), controllers=controllers, agents=2 if passive else 3)
        # The source and the stage are programs of release 0.4.0.
        self.spawn("source", OLD_SDK, sys.executable, "-c", SOURCE)
        self.spawn("stage", OLD_SDK, sys.executable, "-c", STAGE)
        for name, sdk, hop in (("", SDK, "result.hop"), ("old-", OLD_SDK, '""')):
            self.spawn(f"{name}python", sdk, sys.executable, "-c", PYTHON_SINK, f"{name}python")
            program = self.folder / f"{name}sink"
            subprocess.run(["cc", f"-I{sdk}", f"-DHOP={hop}", "-o", program, self.write("sink.c", C_SINK)], check=True)
            self.spawn(f"{name}c", sdk, program, f"{name}c")
        spec = {"id": "c", "attached": True, "source": "cam-1", "bytes": 5000, "deadline_us": 400_000,
                "stages": [{"program": "surface", "wcet_us": 2000, "out_bytes": 8}],
                "sinks": [{"node": name} for name in SINKS]}
        wait_for(lambda: len(self.cluster.get("/v1/cluster")["programs"]) == 6, "the programs")
        self.cluster.put(spec, wait="running")
        wait_for(lambda: self.cluster.delivery().get("c", {}).get("on_time", 0) > 3, "results")

    def spawn(self, name, sdk, *command):
        with open(self.folder / name, "w") as output:
            child = subprocess.Popen(command, stdout=output, cwd=self.folder, env={
                **os.environ, "PYTHONPATH": str(sdk), "PYTHONDONTWRITEBYTECODE": "1",
                "HOLLOWMERE_DIR": str(self.cluster.dir)})
        self.addCleanup(child.wait)
        self.addCleanup(child.kill)

    def lines(self, name):
        return (self.folder / name).read_text().split("\n")[:-1]

    def misses(self, query="", controller=0):
        reply = self.cluster.request("GET", f"/v1/chains/c/misses?{query}", controller=controller)
        self.assertEqual(reply.status, 200, reply.body)
        return reply.body

    def overrun(self):
        """Returns the instance. On a busy host the agent may be to blame instead, so it then tries again."""
        def attempt():
            before = len(self.lines("stage"))
            self.write("slow", "")
            instance = int(wait_for(lambda: self.lines("stage")[before:], "the slow frame")[0])
            found = wait_for(lambda: len(got := self.misses(f"instance={instance}")["misses"]) == 4 and got, "its miss")
            return all(miss["cause"] == "overran" and "came_us" in miss for miss in found) and instance
        return wait_for(attempt, "a frame that overruns")

    def check_overrun(self):
        began = datetime.datetime.now(datetime.timezone.utc)
        instance = self.overrun()
        description = Description(self.cluster.get("/v1/openapi.json"))
        for controller in range(len(self.cluster.urls)):
            answer = self.misses(f"instance={instance}", controller)
            self.assertEqual(description.faults({"$ref": "#/components/schemas/Misses"}, answer), [])
            self.assertEqual((sorted(miss["sink"] for miss in answer["misses"]), answer["unanswered"]),
                             (sorted(SINKS), []))
            miss = answer["misses"][0]
            self.assertEqual((miss["instance"], miss["hop"], miss["message"]), (
                instance, {"node": "edge-1", "stage": 0, "program": "surface"}, "surface did not answer in time"))
            self.assertGreaterEqual(miss["came_us"] - miss["due_us"], 15_000)
            at = datetime.datetime.fromisoformat(miss["at"])
            self.assertTrue(began - datetime.timedelta(seconds=1) < at < datetime.datetime.now(datetime.timezone.utc))
        for name in SINKS:
            self.assertIn(f"{instance} overran 0 {'' if name.startswith('old') else 'edge-1'}", self.lines(name))
            self.assertTrue(any(line.endswith(" ok 2 ") for line in self.lines(name)))
        return instance

    def pause(self, node, seconds):
        pid = self.cluster.agent(node)["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(seconds)
        finally:
            os.kill(pid, signal.SIGCONT)


class Misses(Line):
    def test_a_stage_that_overruns_is_named_everywhere(self):
        self.start_line()
        instance = self.check_overrun()
        shown = self.cluster.cli("explain", "c", "--misses", "--instance", instance).stdout
        self.assertRegex(shown,
                         rf"\d\d:\d\d:\d\d\.\d\d\d +{instance} +1 +python +overran +on edge-1 +\d+ +\d+ +surface")
        self.assertIn("--misses", self.cluster.cli("explain", "c").stdout)
        self.assertIn("Left out: ", self.cluster.cli("explain", "c", "--misses", "--limit", 1).stdout)
        self.assertIn("remembers such a miss", self.cluster.cli("explain", "c", "--until", "1h").stdout)
        self.assertIn(str(instance), self.cluster.cli("explain", "c", "--since", "1h", "--limit", 1000).stdout)

        def metrics():
            text = self.cluster.request("GET", "/metrics").body.decode()
            counted = re.search(r'\nhollowmere_chain_misses_total{chain="c"} (\d+)', text)
            return int(counted[1]) >= 4 and 'node_run_time_seconds{node="edge-1",program="surface",rank="1"}' in text
        wait_for(metrics, "the metrics")

        browser = self.open(self.cluster, "chain=c", controller=1)
        browser.wait_text("#detail", "When and why")
        browser.click("#detail a[href*=misses]")
        browser.wait_text("#detail", "surface did not answer in time")
        self.assertRegex(self.row(f"python {instance}"),
                         r"\|1\|python\|overran\|edge-1\|[\d.]+ ms\|[\d.]+ ms\|surface")
        self.assertEqual(browser.errors(), [])

    def test_a_late_answer_that_still_meets_the_deadline_is_counted_as_saved(self):
        def saved():
            self.write("tardy", "")
            explained = self.cluster.get("/v1/chains/c/explain")
            return any(one.get("node") == "edge-1" for one in explained.get("saved_late", [])) and explained
        self.start_line(controllers=1)
        explained = wait_for(saved, "a frame that is saved")
        self.assertNotIn("unmeasured", explained["grants"][0])
        self.assertRegex(self.cluster.cli("explain", "c").stdout, r"Saved late: .* behind the booking on edge-1")
        wait_for(lambda: re.search(r'\nhollowmere_chain_saved_late_total{chain="c"} [1-9]',
                                   self.cluster.request("GET", "/metrics").body.decode()), "the metric")

    def test_real_frames_are_proven_of_no_plant_that_declares_no_jitter(self):
        bare = plant(False)
        for part in bare["nodes"] + bare["links"]:
            part.pop("jitter", None)
        self.cluster = self.start(bare, controllers=1, agents=1)
        self.cluster.put({"id": "c", "attached": True, "source": "cam-1", "sink": "python", "bytes": 10,
                          "deadline_us": 400_000, "stages": []})
        shown = self.cluster.cli("explain", "c").stdout
        self.assertIn("Unmeasured: no jitter is declared", shown)
        self.assertNotIn("Proven", shown)

    def test_a_chain_that_has_never_had_a_result_shows_where_its_frames_end(self):
        self.cluster = self.start(plant(False), controllers=1, agents=3)
        self.spawn("source", SDK, sys.executable, "-c", SOURCE)
        self.spawn("stage", SDK, sys.executable, "-c", STAGE)
        wait_for(lambda: len(self.cluster.get("/v1/cluster")["programs"]) == 2, "the programs")
        self.cluster.put({"id": "c", "attached": True, "source": "cam-1", "sink": "python", "bytes": 5000,
                          "deadline_us": 400_000, "stages": [{"program": "surface", "wcet_us": 2000, "out_bytes": 1}]})
        miss = wait_for(lambda: [one for one in self.misses()["misses"] if one["cycles"] > 3], "its misses")[0]
        self.assertEqual((miss["sink"], miss["cause"], miss["message"]),
                         ("python", "too_large", "surface sent more than its spec allows"))

    def test_across_a_passive_switch_with_hosted_devices(self):
        self.start_line(passive=True, controllers=1)
        self.check_overrun()
        self.pause("edge-2", 0.3)
        wait_for(lambda: [miss for miss in self.misses()["misses"] if miss["message"] == "the agent of edge-2 was late"
                          or miss["reason"] == "outage"], "the pause to be blamed")

    def test_a_dead_node_is_named_for_the_gap_and_as_one_that_did_not_answer(self):
        self.start_line(controllers=1)
        self.cluster.kill(self.cluster.agent("edge-1"))
        wait_for(lambda: [miss for miss in self.misses()["misses"] if miss.get("part") == {"node": "edge-1"}],
                 "the outage")
        self.assertEqual(self.misses()["unanswered"], ["edge-1"])
        pid = self.cluster.agent("sw-1")["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            shown = self.cluster.cli("explain", "c", "--misses").stdout
        finally:
            os.kill(pid, signal.SIGCONT)
        self.assertIn("No agent that answered remembers a miss of c.\nNo answer from the agents of sw-1, edge-1", shown)


class Ages(Line):
    def test_pictures_that_are_older_than_the_deadline_are_shown_and_need_attention(self):
        def attention():
            return {(one["kind"], *one["names"]) for one in self.cluster.get("/v1/cluster")["attention"]}

        def ages(deadline_us):
            found = self.cluster.get("/v1/chains/c/explain").get("ages", [])
            return found and found[0]["deadline_us"] == deadline_us and found[0]["samples"] > 5 and found[0]
        self.cluster = self.start(plant(passive=True), controllers=1, agents=2)
        self.spawn("source", SDK, sys.executable, "-c", OLD_PICTURES)
        self.spawn("sink", SDK, sys.executable, "-c", PYTHON_SINK, "python")
        spec = {"id": "c", "attached": True, "source": "cam-1", "sink": "python", "bytes": 10, "stages": []}
        self.cluster.put({**spec, "deadline_us": 400_000}, wait="running")
        old = wait_for(lambda: ages(400_000), "the ages")
        self.assertEqual((old["sink"], old["too_old"], old["is_too_old"]), ("python", old["samples"], True))
        self.assertTrue(400_000 < old["median_us"] <= old["longest_us"] < 1_000_000, old)
        self.assertIn("with pictures that are older than the deadline (c)", self.cluster.cli("status", expect=1).stdout)
        self.assertRegex(self.cluster.cli("explain", "c").stdout,
                         r"From the exposure to python: [\d.]+ ms at the median")
        self.open(self.cluster, "chain=c").wait_text("#detail", "Age since the exposurepython: ")
        self.assertEqual([chain["id"] for chain in self.cluster.get("/v1/chains?problem=too_old")["chains"]], ["c"])
        self.cluster.put({**spec, "deadline_us": 1_000_000}, wait="running")
        self.assertEqual(wait_for(lambda: ages(1_000_000), "the new ages")["too_old"], 0)
        self.assertNotIn(("too_old", "c"), attention())


class Limits(harness.TestCase):
    def test_bad_questions_are_refused_and_the_series_are_bounded(self):
        cluster = self.start(harness.plant(hyperperiod_us=1_000_000), controllers=1, agents=1)
        chains = [harness.chain(f"c{index}", bytes=100, stages=[], period_us=100_000) for index in range(503)]
        cluster.call("POST", "/v1/changeovers?wait=running", {"changes": [{"op": "put", "chain": c} for c in chains]})
        cluster.call("GET", "/v1/chains/nobody/misses", expect=404)
        for query in ("limit=-1", "since=noon", f"instance={2 ** 64 - 1}", "hop=1"):
            cluster.call("GET", f"/v1/chains/c0/misses?{query}", expect=400)
        cluster.cli("explain", "c0", "--misses", "--plant", cluster.plant_file, expect=2)
        text = wait_for(lambda: b"chains_left_out 3\n" in (body := cluster.request("GET", "/metrics").body) and body)
        self.assertEqual(text.count(b"\nhollowmere_chain_misses_total{"), 500)
