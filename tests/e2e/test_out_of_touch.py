"""A camera whose agent no controller reaches keeps to what its neighbours have heard."""
import json
import subprocess
import sys
from datetime import datetime, timedelta, timezone
from itertools import groupby
from pathlib import Path

import harness
from harness import wait_for
from test_agent import ask
from test_failed_trials import weld
from test_real_frames import plant


class OutOfTouch(harness.TestCase):
    def test_a_timed_spec_that_fails_its_trial_is_taken_back(self):
        layout = plant()
        next(link for link in layout["links"] if link["a"] == "plc-1")["b"] = "sw-2"
        cluster = self.start(layout, controllers=1, agents=6)
        (cluster.folder / "edge-2").write_text("fails")
        log = self.folder / "sink.jsonl"
        output = self.enterContext(log.open("w"))
        programs = [("stage", "edge-1", "good"), ("stage", "edge-2", "bad"), ("source", "cam-1", "weld"),
                    ("sink", "plc-1", "weld")]
        for arguments in programs:
            child = subprocess.Popen([sys.executable, "-B", Path(__file__).with_name("moody_program.py"),
                                      cluster.folder, *arguments], stdout=output)
            self.addCleanup(child.wait)
            self.addCleanup(child.kill)
        wait_for(lambda: len(cluster.get("/v1/cluster")["programs"]) == len(programs), "the programs")
        cluster.cli_json("apply", "-f", self.write("good.json", [weld("good")]))
        at = (datetime.now(timezone.utc) + timedelta(seconds=6)).strftime("%Y-%m-%dT%H:%M:%SZ")
        cluster.cli_json("apply", "-f", self.write("bad.json", [weld("bad")]), "--at", at)
        self.assertEqual(ask(cluster.agent("cell"), json.dumps({"op": "cut"})), "ok")

        def has_results_again():
            words = [json.loads(line) for line in log.read_text().split("\n")[:-1]]
            causes = [word["cause"] for word in words if word["cause"] in (None, "failed")]
            return [cause for cause, _ in groupby(causes)] == [None, "failed", None]

        wait_for(lambda: "failed_change" in cluster.status("weld"), "the trial to fail")
        wait_for(has_results_again, "the old model's results")
