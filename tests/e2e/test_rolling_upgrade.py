"""A loaded cluster of each earlier release is upgraded one process at a time, as docs/upgrading.md says.

scripts/build-previous-release.sh builds those releases.
"""
import itertools
import json
import random
import shutil
import subprocess
import sys
import threading
import unittest
from pathlib import Path
from unittest import mock

import checked_program
import harness
import test_real_frames
from harness import chain, wait_for

RELEASE_020 = Path(__file__).parents[2] / "build-previous/hollowmere"
RELEASE_030 = RELEASE_020.with_name("hollowmere-0.3.0")
FEATURE_VERSION = 3
EDGES = ["edge-1", "edge-2", "edge-3"]
BATCHED = chain("batched", deadline_us=1_000_000, stages=[{"program": "p", "wcet_us": [500, 600], "out_bytes": 64}])


class Load(threading.Thread):
    """Puts, moves and retires chains at every controller, and keeps what it was last told of each."""

    def __init__(self, cluster):
        super().__init__()
        self.cluster, self.told, self.decisions, self.error = cluster, {}, 0, None
        self.done = threading.Event()

    def run(self):
        chance = random.Random(1)
        try:
            for turn in itertools.count():
                if self.done.wait(0.005):
                    return
                name = f"load-{chance.randrange(12)}"
                spec = chain(name, wcet_us=chance.choice([500, 1000, 1500]), source="cam-2", deadline_us=1_000_000,
                             protection=chance.choice(["none", "edge", "full"]), readmit=True)
                self.decide(name, None if name in self.told and chance.random() < 0.3 else spec, f"load-{turn}", chance)
        except Exception as error:  # the test's own thread reports it
            self.error = error

    def decide(self, name, spec, key, chance):
        def attempt():
            try:
                reply = self.cluster.request("PUT" if spec else "DELETE", f"/v1/chains/{name}", spec,
                                             chance.randrange(3), {"Idempotency-Key": key})
            except (OSError, harness.http.client.HTTPException, json.JSONDecodeError):
                return None
            return reply if reply.status not in (429, 503) else None

        reply = wait_for(attempt, f"a decision on {name}")
        assert reply.status in (200, 409), reply
        self.decisions += 1
        if reply.status == 200:
            self.told[name] = reply.body["spec"] if spec else None

    def goes_on(self):
        enough = self.decisions + 20
        wait_for(lambda: self.decisions >= enough or self.error, "more decisions")
        if self.error:
            raise self.error


@unittest.skipUnless(RELEASE_020.exists(), "release 0.2.0 is not built")
class RollingUpgrade(harness.TestCase):
    previous, previous_version = RELEASE_020, 1

    def setUp(self):
        super().setUp()
        with mock.patch.object(harness, "BINARY", str(self.previous)):
            self.cluster = self.start(test_real_frames.plant(), agents=6)

    def replace(self, process, program):
        self.cluster.kill(process)
        manifest = self.cluster.manifest
        entry = next(one for one in manifest["controllers"] + manifest["agents"] if one["pid"] == process["pid"])
        entry["argv"][0] = str(program)
        (self.folder / "next.json").write_text(json.dumps(manifest))
        (self.folder / "next.json").replace(self.cluster.dir / "cluster.json")
        return self.cluster.restart(entry)

    def replace_controller(self, index, program):
        self.replace(self.cluster.controller(index), program)
        self.cluster.wait_ready()

    def is_drained(self, node):
        """A fully protected chain keeps a copy on each switch, and loses nothing with one of them."""
        statuses = [self.cluster.status(f"steady-{name}") for name in ("none", "edge", "real")]
        return not any(hop.get("from") == node for one in statuses for grant in one["grants"] for hop in grant["hops"])

    def replace_agent(self, node):
        self.cluster.call("POST", "/v1/maintenance", {"action": "drain", "nodes": [node]})
        if node != "cell":  # the devices have no way around it
            wait_for(lambda: self.is_drained(node), "the drain")
        self.replace(self.cluster.agent(node), harness.BINARY)
        self.cluster.call("POST", "/v1/maintenance", {"action": "uncordon", "nodes": [node]})
        self.cluster.wait_ready()

    def attach(self, *arguments, **options):
        child = subprocess.Popen([sys.executable, "-B", checked_program.__file__, self.cluster.dir, *arguments],
                                 **options)
        self.addCleanup(child.wait)
        self.addCleanup(child.kill)

    def heard(self):
        return [json.loads(line) for line in (self.folder / "sink.jsonl").read_text().split("\n")[:-1]]

    def results_flow(self):
        before = len(self.heard())
        wait_for(lambda: sum(line["cause"] is None for line in self.heard()[before:]) >= 3, "real results")

    def admit_steady_chains(self):
        for node in EDGES:
            self.attach("stage", node, "reverse")
        self.attach("source", "cam-1", "steady-real")
        self.attach("sink", "plc-1", "steady-real", stdout=self.enterContext((self.folder / "sink.jsonl").open("w")))
        real = test_real_frames.chain(id="steady-real", readmit=True)
        wait_for(lambda: self.cluster.request("PUT", "/v1/chains/steady-real", real).status == 200, "its programs")
        for level in ("none", "edge", "full"):
            self.cluster.put(chain(f"steady-{level}", deadline_us=1_000_000, protection=level, readmit=True),
                             wait="running")

    def summary(self):
        summary = self.cluster.get("/v1/cluster")
        return summary.get("feature_version"), {problem["kind"]: problem["names"] for problem in summary["attention"]}

    def counters(self, index):
        self.cluster.get("/v1/chains/batched")  # ledgers are compared at entries of the log, and a read makes one
        return self.cluster.request("GET", "/v1/cluster", None, index).body["counters"]

    def put_a_batch_meanwhile(self):
        self.assertEqual(self.cluster.put(BATCHED, expect=409)["reason"], "not_upgraded")
        self.assertEqual(self.put_early().body["reason"], "not_upgraded")
        self.assertRegex(self.cluster.request("GET", "/metrics").body.decode(),
                         r'decisions_total\{outcome="refused",reason="not_upgraded"\} [1-9]')

    def put_early(self):
        return self.cluster.request("PUT", "/v1/chains/early", {**BATCHED, "id": "early"}, 0, {"Idempotency-Key": "e"})

    def has_room_for_headers(self):
        """Release 0.2.0 booked none, so its grant is replaced after the rise. No other fault may show meanwhile."""
        files = [self.write(f"now-{name}.json", self.cluster.get(f"/v1/{name}")) for name in ("plant", "ledger")]
        faults = set(json.loads(harness.run("verify", *files, "-o", "json", expect=None).stdout)["faults"])
        allowed = {"steady-real: its links have no room for the headers of its packets"}
        self.assertLessEqual(faults, allowed if self.previous_version == 1 else set())
        return not faults

    def test_it_keeps_deciding_and_carrying(self):
        cluster = self.cluster
        self.admit_steady_chains()
        load = Load(cluster)
        load.start()
        self.addCleanup(load.join)
        self.addCleanup(load.done.set)
        for index, program in [(0, harness.BINARY), (1, harness.BINARY), (0, self.previous),
                               (2, harness.BINARY), (0, harness.BINARY)]:
            load.goes_on()
            self.replace_controller(index, program)
        self.results_flow()

        self.put_a_batch_meanwhile()
        for node in ["edge-1", "sw-1", "edge-2", "sw-2", "edge-3"]:
            self.replace_agent(node)
            load.goes_on()
            self.results_flow()
        version, problems = self.summary()
        self.assertEqual((version, problems["not_upgraded"]), (self.previous_version, ["cell"]))
        for level in ("none", "edge", "full"):
            counts = cluster.delivery()[f"steady-{level}"]
            self.assertGreater(counts["on_time"], 0)
            self.assertEqual((counts["missed"]["no_grant"], counts["missed"]["lost"]), (0, 0), counts)

        self.replace_agent("cell")
        wait_for(lambda: self.summary()[0] == FEATURE_VERSION, "the next feature version")
        load.goes_on()
        self.results_flow()
        load.done.set()
        load.join()
        cluster.put(BATCHED, wait="running")
        if self.previous_version == 1:
            self.assertEqual(self.put_early().body.get("reason"), "not_upgraded")
        wait_for(self.has_room_for_headers, "the real frames' grant from release 0.2.0 to be replaced")
        found = {status["id"]: status["spec"] for status in cluster.verify()["chains"] if status["state"] != "retired"}
        self.assertEqual({name: found.get(name) for name in load.told}, load.told)
        instances = [line["instance"] for line in self.heard()]
        self.assertEqual(instances, sorted(set(instances)))
        self.assertTrue(all(line["intact"] for line in self.heard()))
        for index in range(3):
            wait_for(lambda: self.counters(index)["ledgers_compared"], "a comparison of the ledgers")
            self.assertEqual(self.counters(index)["ledgers_differed"], 0)

        for process in (cluster.agent("edge-1"), cluster.controller(0)):
            pid = self.replace(process, self.previous)
            wait_for(lambda: not harness.alive(pid), "the old program to stop")
            self.assertIn(f"the cluster uses feature version {FEATURE_VERSION}", Path(process["log"]).read_text())

    def test_status_tells_of_the_upgrade_while_an_old_controller_leads(self):
        self.replace_controller((self.cluster.leader() + 1) % 3, harness.BINARY)
        self.assertIn("the upgrade is not finished", self.cluster.cli("status", expect=1).stdout)

    def test_old_agents_hold_it_back_though_their_nodes_have_failed_with_their_switches(self):
        cluster = self.cluster
        for index in range(3):
            self.replace_controller(index, harness.BINARY)
        for node in ("sw-1", "sw-2"):
            cluster.kill(cluster.agent(node))
        wait_for(lambda: all(cluster.get(f"/v1/nodes/{node}")["condition"] == "failed" for node in EDGES), "verdicts")
        wait_for(lambda: self.summary()[1].get("not_upgraded") == ["cell", *EDGES], "it to name the agents that run")
        self.assertEqual(self.summary()[0], self.previous_version)

    def test_a_refused_retire_is_refused_by_the_old_controllers_too(self):
        cluster = self.cluster
        single = chain("batched", stages=[{"program": "p", "wcet_us": 500, "out_bytes": 64}], deadline_us=1_000_000)
        cluster.put(single, wait="running")
        self.replace_controller(2, harness.BINARY)
        for atomic in (True, False):
            cluster.request("POST", "/v1/changeovers",
                            {"atomic": atomic, "changes": [{"op": "retire", "id": "batched", "if_spec": BATCHED}]}, 2)
            self.assertNotEqual(cluster.status("batched")["state"], "retired")

    def test_a_backup_leads_back_to_the_last_release(self):
        cluster, backup = self.cluster, self.folder / "before.backup"
        cluster.put(chain("kept", deadline_us=1_000_000), wait="running")
        backup.write_bytes(cluster.get("/v1/backup"))
        cluster.down()
        harness.run("up", "--dir", cluster.dir)
        wait_for(lambda: self.summary()[0] == FEATURE_VERSION, "the next feature version")
        cluster.put(BATCHED)
        cluster.down()
        directories = [controller["data_dir"] for controller in cluster.manifest["controllers"]]
        for directory in directories:
            shutil.move(directory, directory + ".aside")
        with mock.patch.object(harness, "BINARY", str(self.previous)):
            harness.run("init", "--data-dir", directories[0], "--backup", backup)
            harness.run("up", "--dir", cluster.dir)
        cluster.wait_state("kept", "running")
        self.assertEqual([status["id"] for status in cluster.verify()["chains"]], ["kept"])
