"""Runs examples/mill: nine sources, a batched model, a join and three sinks."""
import json
import os
import random
import subprocess
import sys
from pathlib import Path

import harness
from harness import wait_for

ROOT = Path(__file__).parents[2]
MILL = ROOT / "examples/mill"
CAMERAS = [f"{side}-{number}" for side in ("top", "low") for number in range(1, 5)]
SINKS = ["plc", "hmi", "historian"]
PERIOD_US = 100_000


class MillTest(harness.TestCase):
    def program(self, name, node):
        environment = {**os.environ, "PYTHONPATH": str(ROOT / "sdk"), "HOLLOWMERE_DIR": str(self.folder / "cluster")}
        child = subprocess.Popen([sys.executable, "-B", MILL / "programs.py", name, node], env=environment,
                                 stdout=self.enterContext((self.folder / node).open("a")))
        self.addCleanup(child.wait)
        self.addCleanup(child.kill)
        return child

    def heard(self, sink):
        """Each period's instance, with its verdict or else its cause."""
        rows = (line.split(" ", 2) for line in (self.folder / sink).read_text().split("\n")[:-1])
        return [(int(instance), json.loads(text) if text.startswith("{") else text) for _, instance, text in rows]

    def await_verdicts(self, sink, missing):
        first = len(self.heard(sink))
        wait_for(lambda: sum(isinstance(verdict, dict) and list(verdict["missing"]) == missing
                             for _, verdict in self.heard(sink)[first:]) >= 5, f"verdicts at {sink} without {missing}")

    def test_every_sink_hears_every_period_with_what_is_left(self):
        where = ("--dir", self.folder / "cluster")
        harness.run("up", MILL / "plant.yaml", "--controllers", 1, *where)
        self.addCleanup(harness.run, "down", *where)
        ends = {node: self.program(name, node) for name, nodes in
                (("camera", CAMERAS), ("gauge", ["gauge"]), ("sink", SINKS)) for node in nodes}
        for node in ("gpu-a", "gpu-b"):
            self.program("surface", node)
            self.program("fuse", node)
        wait_for(lambda: len(harness.run_json("status", *where, expect=None)["programs"]) == 16, "the programs")
        harness.run("apply", "-f", MILL / "chain.yaml", "--timeout", f"{harness.PATIENCE_S}s", *where)
        for sink in SINKS:
            self.await_verdicts(sink, [])

        ends["low-2"].kill()
        ends["hmi"].kill()
        self.await_verdicts("plc", ["spots-low-2"])
        wait_for(lambda: "the source of strip on low-2" in harness.run("status", *where, expect=None).stdout, "status")
        self.assertEqual(harness.run_json("get", "strip", *where)["state"], "running")
        self.program("camera", "low-2")
        self.await_verdicts("historian", [])

        for sink in SINKS:
            heard = self.heard(sink)
            cycles = [instance // PERIOD_US for instance, _ in heard]
            self.assertEqual(cycles, list(range(cycles[0], cycles[-1] + 1)), sink)
            for instance, verdict in heard:
                if isinstance(verdict, dict):
                    spotted = {f"spots-{node}" for node in CAMERAS
                               if random.Random(f"{node} {instance}").choice([0] * 19 + [5])}
                    self.assertEqual(set(verdict["spots"]), spotted - set(verdict["missing"]))
