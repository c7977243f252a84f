"""A counter in a stage's state never repeats at the sink, whatever happens to real processes.

Lateness is only reported. It is the machine's.
"""
import collections
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import harness
from harness import wait_for
from passive_plants import plant_and_scenario
from test_passive_switches import Planned

ROOT = Path(__file__).parents[2]
PERIOD_US = 100_000
STATE_BYTES = 65_536
EDGES = ["edge-1", "edge-2", "edge-3"]

# Both counters fill their whole state with the count, and send it with `missed`.
PYTHON_COUNTER = f"""
import hollowmere, struct, sys
for turn in hollowmere.stage(sys.argv[1], sys.argv[2]):
    assert turn.state == turn.state[:8] * {STATE_BYTES // 8} and turn.state_reset == (not turn.state)
    count = int.from_bytes(turn.state[:8], "little") + 1
    try:
        turn.keep(struct.pack("<q", count) * turn.params.get("copies", {STATE_BYTES // 8}))
    except ValueError as error:
        print(error, flush=True)
    turn.send(struct.pack("<qq", count, turn.missed))
"""
C_COUNTER = f"""
#include <assert.h>
#include <hollowmere.h>
int main(int, char** arguments) {{
  static int64_t state[{STATE_BYTES // 8}];
  struct hm_program stage;
  struct hm_turn turn;
  hm_open(&stage, HM_STAGE, arguments[1], arguments[2], NULL);
  for (;;) {{
    if (!hm_next(&stage, &turn, -1)) continue;
    assert(turn.state_reset ? turn.state_length == 0 : !memcmp(turn.state, (char*)turn.state + 8, sizeof state - 8));
    const int64_t result[2] = {{turn.state_reset ? 1 : *(int64_t*)turn.state + 1, turn.missed}};
    for (int64_t& copy : state) copy = result[0];
    hm_keep(&stage, state, sizeof state);
    memcpy(turn.output, result, sizeof result);
    hm_done(&stage, sizeof result);
  }}
}}
"""
CAMERA = """
import hollowmere
for turn in hollowmere.source("cam-1", "c"):
    turn.send(b"picture", taken_us=turn.release_us - 200_000)
"""
SINK = """
import hollowmere, json, struct
for result in hollowmere.sink("plc-1", "c"):
    count, missed = (None, None) if result.cause else struct.unpack("<qq", result.payload)
    print(json.dumps({"cycle": result.instance // result.period_us, "cause": result.cause, "count": count,
                      "missed": missed, "reset": result.state_reset,
                      "age_us": result.taken_us and result.release_us - result.taken_us}), flush=True)
"""


def plant(camera=(), plc=(), **switch):
    """All on one switch."""
    nodes = [{"id": "sw", "kind": "switch", **switch}, {"id": "cam-1", "kind": "device", **dict(camera)},
             {"id": "plc-1", "kind": "device", **dict(plc)}]
    nodes += [{"id": name, "kind": "edge", "lanes": 1, "jitter": "host"} for name in EDGES]
    links = [{"id": node["id"] + ":sw", "a": node["id"], "b": "sw", "mbps": 1000} for node in nodes[1:]]
    if not switch:
        links = [{**link, "jitter": "host"} for link in links]
    return {"name": "counter", "cycle_us": PERIOD_US, "slot_us": 500, "jitter": {"host": {"table": [[15_000, 0]]}},
            "nodes": nodes, "links": links}


def chain(program="count", **fields):
    return {"id": "c", "source": "cam-1", "sink": "plc-1", "deadline_us": 300_000, "attached": True, "bytes": 100,
            "readmit": True, **fields,
            "stages": [{"program": program, "wcet_us": 5_000, "out_bytes": 16, "state_bytes": STATE_BYTES}]}


class Counter(harness.TestCase):
    def spawn(self, *argv, env=(), **options):
        environment = {"HOLLOWMERE_DIR": self.cluster.dir, "PYTHONPATH": ROOT / "sdk", **dict(env)}
        child = self.enterContext(subprocess.Popen(argv, env=environment, **options))
        self.addCleanup(child.kill)
        return child

    def python(self, code, *arguments, **options):
        return self.spawn(sys.executable, "-B", "-c", code, *arguments, **options)

    def start_counter(self, node):
        """The state passes between programs in both languages."""
        self.counters[node] = (self.spawn(self.folder / "counter", node, "count") if node == "edge-2"
                               else self.python(PYTHON_COUNTER, node, "count"))

    def start_sink(self):
        self.sink = self.python(SINK, stdout=self.enterContext(self.log.open("a")))

    def run_chain(self, spec, layout=None):
        self.cluster, self.counters, self.log = self.start(layout or plant(), agents=5), {}, self.folder / "heard"
        subprocess.run(["c++", f"-I{ROOT / 'sdk'}", "-o", self.folder / "counter", "-x", "c++", "-"], input=C_COUNTER,
                       text=True, check=True)
        for node in EDGES:
            self.start_counter(node)
        self.python(CAMERA)
        self.start_sink()
        wait_for(lambda: len(self.cluster.get("/v1/cluster")["programs"]) == 5, "the programs")
        self.cluster.put(spec, wait="running")

    def heard(self):
        return [json.loads(line) for line in self.log.read_text().split("\n")[:-1]]

    def settled_node(self):
        """Waits until results come over one grant, or two for a standby. Gives the node of the first."""
        def settled():
            status = self.cluster.status("c")
            return (status["state"] == "running" and "change_id" not in status and
                    len(status["grants"]) == 1 + status["spec"].get("standby", False) and status)
        before = len(self.heard())
        wait_for(lambda: sum(not line["cause"] for line in self.heard()[before:]) >= 6, "results")
        return harness.edge_nodes(wait_for(settled, "the chain to settle"))[0]

    def drain(self):
        node = self.settled_node()
        self.cluster.cli("drain", node)
        self.assertNotEqual(self.settled_node(), node)
        self.cluster.cli("uncordon", node)

    def kill_agent(self, node, until=None):
        agent = self.cluster.agent(node)
        self.cluster.kill(agent)
        (until or self.settled_node)()
        self.cluster.restart(agent)

    def check_counts(self, resets=0, power_losses=0):
        """Each count is the next, apart from results that the sink's own program took too late, and one that was on its
        way at each loss of power."""
        self.settled_node()
        heard = self.heard()
        print(dict(collections.Counter(line["cause"] or "result" for line in heard)))
        results = [line for line in heard if not line["cause"]]
        self.assertEqual(sum(line["reset"] for line in results[1:]), resets)
        for before, line in zip(results, results[1:]):
            gap = line["cycle"] - before["cycle"] - 1
            between = [one["cause"] for one in heard if before["cycle"] < one["cycle"] < line["cycle"]]
            if line["reset"]:
                self.assertLessEqual(line["count"], 1 + between.count("late"), line)
            elif "late" in between:
                self.assertIn(line["count"] - before["count"], range(1, 2 + between.count("late")), line)
            elif power_losses and len(between) < gap and line["count"] == before["count"] + 2:
                power_losses -= 1
                self.assertLess(line["missed"], gap, line)
            else:
                self.assertEqual((line["count"], line["missed"]), (before["count"] + 1, gap), line)
        self.assertAlmostEqual(sorted(line["age_us"] for line in results)[len(results) // 2], 200_000, delta=2_000)

    def test_through_a_drain_a_dead_program_and_dead_agents(self):
        self.run_chain(chain())
        self.assertIn("plc-1 keeps the state, and sends it back 200000 us", self.cluster.cli("explain", "c").stdout)
        self.drain()
        node = self.settled_node()
        self.counters[node].kill()
        self.kill_agent(self.settled_node())
        self.start_counter(node)
        self.settled_node()
        self.kill_agent("sw", until=lambda: self.cluster.wait_state("c", "revoked"))
        self.check_counts()

    def test_on_a_fallback_and_with_a_standby(self):
        self.run_chain(chain(protection="edge"))
        paused = self.cluster.agent(self.settled_node())["pid"]
        os.kill(paused, signal.SIGSTOP)
        try:
            self.settled_node()
        finally:
            os.kill(paused, signal.SIGCONT)
        self.cluster.put(chain(standby=True), wait="running")
        self.kill_agent(self.settled_node())
        self.check_counts()

    def test_across_a_passive_switch_to_a_hosted_sink(self):
        layout = plant(camera={"stall": "host"}, plc={"host": ["edge-3"]}, passive=True, buffer_bytes=4_000_000)
        spec = chain(protection="edge")
        spec["stages"][0]["on"] = EDGES[:2]
        self.run_chain(spec, layout)
        self.cluster.verify()
        layout["nodes"][2]["host"].append("edge-2")
        self.assertIn("may have only one host", self.cluster.call("PUT", "/v1/plant", layout, expect=409)["message"])
        self.assertIn("would be lost with that one machine", self.cluster.put(chain(id="d"), expect=400)["message"])
        refusal = self.cluster.put({**spec, "id": "d", "sink": "cam-1"}, expect=400)
        self.assertIn("cannot also be a source", refusal["message"])
        self.kill_agent(self.settled_node())
        self.check_counts()
        self.cluster.kill(self.cluster.agent("edge-3"))
        wait_for(lambda: not self.cluster.status("c")["grants"], "the revocation")
        layout["nodes"][2]["host"] = ["edge-2"]
        self.assertIn("host may not be edge-2", self.cluster.call("PUT", "/v1/plant", layout, expect=409)["message"])

    def test_n1331_a_stage_on_its_sinks_host_outlasts_that_machine(self):
        layout = plant(camera={"stall": "host"}, plc={"host": ["edge-3"]}, passive=True, buffer_bytes=4_000_000)
        spec = chain()
        spec["stages"][0]["on"] = ["edge-3"]
        self.run_chain(spec, layout)
        self.settled_node()
        self.cluster.verify()
        status = self.cluster.status("c")
        self.assertEqual([stage["program"] for stage in status["spec"]["stages"]], ["count", "hollowmere-copy"])
        for same in (spec, status["spec"]):
            answer = self.cluster.put(same)
            self.assertEqual((answer["applied"], answer["spec"]), (status["applied"], status["spec"]))
        self.replace_keeper(Path.unlink, node="edge-3")
        self.check_counts(power_losses=1)

    def test_n2032_a_change_of_such_a_chain_can_be_undone(self):
        layout = plant(camera={"stall": "host"}, plc={"host": ["edge-3"]}, passive=True, buffer_bytes=4_000_000)
        spec, undo = chain(), self.folder / "undo.json"
        spec["stages"][0]["on"] = ["edge-3"]
        self.run_chain(spec, layout)
        before = self.cluster.status("c")["spec"]
        self.cluster.cli("apply", "-f", self.write("new.json", {**spec, "labels": {"shift": "late"}}), "--undo", undo)
        self.assertNotEqual(self.cluster.status("c")["spec"], before)
        self.cluster.cli("apply", "-f", undo)
        self.assertEqual(self.cluster.status("c")["spec"], before)

    def test_n2037_such_a_chain_is_known_by_the_spec_that_was_sent(self):
        layout = plant(camera={"stall": "host"}, plc={"host": ["edge-3"]}, passive=True, buffer_bytes=4_000_000)
        spec = chain()
        spec["stages"][0]["on"] = ["edge-3"]
        self.run_chain(spec, layout)
        self.settled_node()
        self.cluster.cli("apply", "-f", self.write("later.json", {**spec, "priority": 7}), "--at", "+1h")
        self.cluster.cli("apply", "-f", self.write("same.json", spec), "--at", self.cluster.status("c")["next"]["at"])
        self.assertNotIn("next", self.cluster.status("c"))

        changes = [{"op": "put", "chain": {**spec, "priority": priority}} for priority in (6, 7)]
        self.settled_node()
        header = {"If-Match": str(self.cluster.get("/v1/ledger")["revision"])}
        answer = self.cluster.request("POST", "/v1/changeovers", {"changes": changes, "atomic": False}, 0, header).body
        self.assertEqual([result.get("reason") for result in answer["results"]], [None, None])

    def test_a_new_program_begins_empty_and_a_state_that_is_too_large_fails_its_trial(self):
        self.run_chain(chain())
        other = self.python(PYTHON_COUNTER, "edge-1", "other", stdout=subprocess.PIPE, text=True)
        wait_for(lambda: len(self.cluster.get("/v1/cluster")["programs"]) == 6, "the other program")
        self.settled_node()
        self.cluster.put(chain("other"), wait="running")
        refusal = self.cluster.put(chain("other", params={"copies": 8_193}), wait="running", expect=409)
        self.assertEqual(refusal["reason"], "no_result")
        self.assertEqual(other.stdout.readline(), "a state of 65544 bytes does not fit: state_bytes is 65536\n")
        self.check_counts(resets=1)
        self.assertIn("too_large", [line["cause"] for line in self.heard()])

    def replace_keeper(self, meanwhile, how=signal.SIGKILL, node="sw"):
        """Ends the sink's agent, and starts it again after the chain has been revoked."""
        agent = self.cluster.agent(node)
        os.kill(agent["pid"], how)
        wait_for(lambda: not harness.alive(agent["pid"]), "the agent to end")
        self.cluster.wait_state("c", "revoked")
        meanwhile(*(self.cluster.dir / "programs").glob("*.state"))
        self.cluster.restart(agent)

    def test_through_a_crash_after_a_year_and_an_orderly_boot_of_the_sinks_machine(self):
        self.run_chain(chain())
        manifest = self.cluster.manifest
        keeper, = (agent for agent in manifest["agents"] if "sw" in agent["nodes"])
        keeper["argv"] += ["--data-dir", str(self.folder)]
        (self.cluster.dir / "cluster.json").write_text(json.dumps(manifest))
        self.replace_keeper(lambda file: os.utime(file, (0, file.stat().st_mtime - 365 * 86_400)))
        self.settled_node()
        self.replace_keeper(Path.unlink, signal.SIGTERM)
        self.check_counts()

    def test_a_sink_that_attaches_after_a_reset_is_told_of_it_and_the_next_one_is_not(self):
        self.run_chain(chain())
        self.settled_node()
        self.sink.kill()

        def lose_every_copy(file):
            file.unlink()
            for node in EDGES:
                self.kill_agent(node, until=lambda: None)
        self.replace_keeper(lose_every_copy)
        wait_for(lambda: self.cluster.status("c").get("untested") == ["plc-1"], "results that nobody takes")
        for resets in (1, 0):
            first = len(self.heard())
            self.start_sink()
            self.settled_node()
            self.sink.kill()
            self.sink.wait()
            self.assertEqual(sum(line["reset"] for line in self.heard()[first:]), resets)

    def test_a_spare_machine_goes_on_with_the_state_and_so_does_the_first_when_it_comes_back(self):
        self.run_chain(chain())
        self.settled_node()
        self.replace_keeper(lambda file: file.rename(self.folder / "first machine"))
        self.settled_node()
        self.replace_keeper((self.folder / "first machine").rename)
        self.check_counts(power_losses=2)


class Booked(Planned):
    def test_on_random_plants_as_the_outside_checker_works_it_out(self):
        held = 0
        for seed in range(8):
            layout, events = plant_and_scenario(seed)
            hosts = {node["id"]: node.get("host", []) for node in layout["nodes"]}
            edges = [node["id"] for node in layout["nodes"] if node["kind"] == "edge"]
            for number, spec in enumerate(event["chain"] for event in events if event["op"] == "put"):
                if spec["stages"] and (sink := spec.get("sink")) and sink != spec["source"] and len(hosts[sink]) < 2:
                    stage = spec["stages"][number % len(spec["stages"])]
                    if allowed := [node for node in stage.get("on") or edges if node not in hosts[sink]]:
                        stage["state_bytes"] = (8, 1_500, 9_000)[number % 3]
                        stage.update({"on": allowed} if hosts[sink] else {})
            with self.subTest(seed=seed):
                self.plan(layout, events)
                self.assertEqual(sum(row["missed"]["lost"] for row in self.simulate()["chains"]), 0)
                held += sum("state_bytes" in json.dumps(one["spec"]) for one in self.ledger["chains"] if one["grants"])
        self.assertGreater(held, 20)


class Example(harness.TestCase):
    def test_the_tracker_rejects_each_defect_once(self):
        path = os.pathsep.join([str(Path(harness.BINARY).parent), os.environ["PATH"]])
        done = subprocess.run([sys.executable, "-B", ROOT / "examples/tracker/demo.py"], capture_output=True, text=True,
                              env={**os.environ, "PATH": path, "PYTHONPATH": str(ROOT / "sdk")},
                              timeout=4 * harness.PATIENCE_S)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        self.assertEqual(done.stdout.count("  kept  "), 5)
