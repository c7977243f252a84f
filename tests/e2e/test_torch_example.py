"""examples/torch, run as docs/batches.md says, with Debian's PyTorch."""
import os
import subprocess
import unittest
from pathlib import Path

import harness

ROOT = Path(__file__).parents[2]
EXAMPLE = ROOT / "examples/torch"
PYTHON = ["/usr/bin/python3", "-B"]
WITH_SDK = {**os.environ, "PYTHONPATH": str(ROOT / "sdk")}


@unittest.skipUnless(Path("/usr/lib/python3/dist-packages/torch").exists(), "scripts/setup.sh test installs PyTorch")
class TorchExample(harness.TestCase):
    def test_each_frame_of_a_full_batch_gets_its_own_pit(self):
        cluster = self.start(harness.run_json("validate", EXAMPLE / "plant.yaml"), controllers=1)
        model = self.enterContext(subprocess.Popen([*PYTHON, EXAMPLE / "model.py", "edge"],
                                                   env={**WITH_SDK, "HOLLOWMERE_DIR": str(cluster.dir)}))
        self.addCleanup(model.kill)
        harness.wait_for(lambda: cluster.get("/v1/cluster")["programs"], "the model to load")
        cluster.cli("apply", "-f", EXAMPLE / "chains.yaml", "--no-wait")
        line = subprocess.run([*PYTHON, EXAMPLE / "line.py"], env={**WITH_SDK, "HOLLOWMERE_DIR": str(cluster.dir)},
                              text=True, stdout=subprocess.PIPE, timeout=90)
        self.assertEqual(line.returncode, 0, line.stdout)
        self.assertIn("400 right", line.stdout)
        harness.wait_for(lambda: 4 in {one["frames"] for one in cluster.get("/v1/timings")["run_times"]},
                         "full batches")

    def test_its_times_make_a_list_for_the_spec(self):
        table = subprocess.check_output([*PYTHON, EXAMPLE / "model.py", "--times"], env=WITH_SDK, text=True, timeout=90)
        printed = harness.run("profile", "--run-times", "-", stdin=table).stdout
        self.assertRegex(printed, r'"wcet_us": \[\d+(, \d+){3}\]')
