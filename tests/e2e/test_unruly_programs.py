"""Stages and a sink that misbehave in every way, beside a calm chain. Lateness is only shown."""
import hashlib
import os
import subprocess
import sys
import threading
from collections import Counter
from pathlib import Path

import harness
from harness import wait_for

SDK = Path(__file__).parents[2] / "sdk"
sys.path.insert(0, str(SDK))
import hollowmere  # noqa: E402

PERIOD_US = 100_000
# What the sink is to hear of each way, with the stage named as the culprit.
CAUSES = {"overruns": "overran", "spins": "overran", "shouts": "too_large", "babbles": "absent", "pries": "failed",
          "dies": "absent"}


def frame(chain, instance):
    return f"<{chain}>{instance}".encode() * 500


def plant():
    layout = harness.plant(edges=1, lanes=8, cycle_us=PERIOD_US, slot_us=1_000, jitter={"ci": {"table": [[50_000, 0]]}})
    for part in layout["links"] + [node for node in layout["nodes"] if node["kind"] == "edge"]:
        part["jitter"] = "ci"
    return layout


def spec(name, way):
    return harness.chain(name, attached=True, bytes=20_000, deadline_us=800_000,
                         stages=[{"program": way, "wcet_us": 2_000, "out_bytes": 32}])


class UnrulyTest(harness.TestCase):
    def setUp(self):
        super().setUp()
        self.cluster = self.start(plant())
        self.cue = self.folder / "cue"
        self.over = threading.Event()
        self.heard = {}

    def serve(self, program, handle):
        def loop():
            while not self.over.is_set():
                if item := program.next(0.1):
                    handle(item)
            program.close()
        thread = threading.Thread(target=loop)
        thread.start()
        self.addCleanup(thread.join)
        self.addCleanup(self.over.set)

    def start_stage(self, way):
        stage = subprocess.Popen([sys.executable, "-B", Path(__file__).with_name("unruly.py"), "edge-1", way, self.cue],
                                 env={**os.environ, "PYTHONPATH": str(SDK), "HOLLOWMERE_DIR": str(self.cluster.dir)})
        self.addCleanup(stage.wait)
        self.addCleanup(stage.kill)
        return stage

    def run_chain(self, name, way, on_result=lambda: None):
        heard = self.heard[name] = []

        def hear(result):
            heard.append((result.instance, result.cause, result.stage, bytes(result.payload), result.skipped,
                          hollowmere.now_us() - result.release_us))
            on_result()
        self.serve(hollowmere.source("cam-1", name, self.cluster.dir),
                   lambda turn: turn.send(frame(name, turn.instance)))
        self.serve(hollowmere.sink("plc-1", name, self.cluster.dir), hear)
        wait_for(lambda: any((each["role"], each["name"], each["processes"]) == ("stage", way, 1)
                             for each in self.cluster.get("/v1/cluster")["programs"]), f"{way} to attach")
        self.cluster.put(spec(name, way))

    def await_results(self, name, count):
        first = len(self.heard[name])
        wait_for(lambda: sum(row[1] is None for row in self.heard[name][first:]) >= count, f"results of {name}")

    def check_sinks(self):
        for name, heard in self.heard.items():
            rows = list(heard)
            cycles = [row[0] // PERIOD_US for row in rows]
            self.assertEqual(cycles, sorted(set(cycles)), name)
            for instance, cause, _, payload, _, _ in rows:
                self.assertEqual(payload, b"" if cause else hashlib.sha256(frame(name, instance)).digest(), name)
            slowest = max(row[5] for row in rows if not row[1])
            print(f"{name}: {dict(Counter(row[1] or 'ok' for row in rows))}, the slowest in {slowest} us")

    def test_each_hurts_only_its_own_chain_and_is_named(self):
        stages = {way: self.start_stage(way) for way in ("calm", *CAUSES)}
        for way in stages:
            self.run_chain(way, way)
        self.run_chain("deaf", "calm", lambda: wait_for(lambda: not self.cue.exists(), timeout=1e6))
        self.addCleanup(self.cue.unlink, missing_ok=True)
        for name in self.heard:
            self.cluster.wait_state(name, "running")
            self.await_results(name, 2)

        before = {name: len(heard) for name, heard in self.heard.items()}
        self.cue.touch()
        for way, cause in CAUSES.items():
            wait_for(lambda: (cause, 1) in {row[1:3] for row in self.heard[way][before[way]:]}, f"{way} to be named")
            wait_for(lambda: self.cluster.delivery()[way]["missed"].get(cause), f"{way} to be counted")
        for way in ("spins", "dies"):
            wait_for(lambda: self.cluster.status(way)["state"] in ("displaced", "revoked"), f"{way} to count as dead")
        self.await_results("calm", 10)
        self.assertEqual([way for way, stage in stages.items() if stage.poll() is not None], ["dies"])

        self.cue.unlink()
        for name in ("deaf", "shouts", "pries"):
            self.await_results(name, 2)
        self.check_sinks()
        counts = self.cluster.delivery()
        for name, row in counts.items():
            self.assertEqual(row["cycles"], row["on_time"] + sum(row["missed"].values()), name)
        self.assertEqual([counts["calm"]["missed"].get(cause, 0) for cause in ("failed", "too_large")], [0, 0])

    def test_programs_outlive_their_agents(self):
        self.start_stage("calm")
        self.run_chain("calm", "calm")
        self.await_results("calm", 2)
        for node in ("cell", "edge-1"):
            self.cluster.kill(self.cluster.agent(node))
            self.cluster.restart(self.cluster.agent(node))
            # A slow restart costs the chain its place, and then it has to be asked for again.
            first = len(self.heard["calm"])
            wait_for(lambda: self.cluster.request("PUT", "/v1/chains/calm", spec("calm", "calm")).status == 200
                     and sum(row[1] is None for row in self.heard["calm"][first:]) >= 8, "results after a restart")
        self.check_sinks()
