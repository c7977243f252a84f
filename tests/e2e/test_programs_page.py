"""Follows docs/programs.md, with its commands as they are written."""
import os
import re
import shutil
import subprocess
from pathlib import Path

import harness

ROOT = Path(__file__).parents[2]
EXAMPLES = ROOT / "examples/programs"
PAGE = (ROOT / "docs/programs.md").read_text()


def blocks(language):
    return re.findall(f"```{language}\n(.*?)```", PAGE, re.S)


class PageTest(harness.TestCase):
    def test_the_page_quotes_the_scripts(self):
        for quoted, name in zip(blocks("python"), ("camera.py", "model.py", "plc.py"), strict=True):
            self.assertIn(quoted, (EXAMPLES / name).read_text())

    def test_three_scripts_and_a_move(self):
        work = shutil.copytree(EXAMPLES, self.folder / "programs")
        self.addCleanup(harness.run, "down", "--dir", work / "cluster", expect=None)
        *steps, stop = blocks("sh")
        # A reader takes a while between the steps. By then a dark picture has come through.
        reading = 'n=$(grep -c ": 7 spots" results.txt || true)\n' \
                  'until (($(grep -c ": 7 spots" results.txt) > n)); do sleep 0.1; done\n'
        # And on a busy machine a stage can take more than a second to start.
        for number, step in enumerate(steps):
            attached = f"""hollowmere status -o json | grep '"node":"edge-{number}","role":"stage"' >/dev/null"""
            steps[number] = step.replace("sleep 1", f"until {attached}; do sleep 0.1; done")
        script = "trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n" + steps[0] + reading.join([*steps[1:], stop])
        environment = {**os.environ, "PATH": f"{Path(harness.BINARY).parent}:{os.environ['PATH']}",
                       "PYTHONPATH": str(ROOT / "sdk"), "CPATH": str(ROOT / "sdk"), "PYTHONDONTWRITEBYTECODE": "1"}
        done = subprocess.run(["timeout", str(2 * harness.PATIENCE_S), "bash", "-e", "-c", script], cwd=work,
                              env=environment, capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        self.assertIn("edge-2", done.stdout)
        lines = (work / "results.txt").read_text().splitlines()
        instances = [int(line.split(":")[0]) for line in lines]
        self.assertEqual(instances, sorted(set(instances)))
        self.assertEqual({line.split()[1] for line in lines if "no result" not in line}, {"0", "7"})
