"""Follows docs/rollouts.md, with its commands as they are written."""
import configparser
import os
import re
import shutil
import subprocess
from pathlib import Path

import harness

ROOT = Path(__file__).parents[2]
PAGE = (ROOT / "docs/rollouts.md").read_text()
UNIT = ROOT / "packaging/systemd/hollowmere-program@.service"
# The PLC's own script does not say whose result it got.
PLC = """import hollowmere
for result in hollowmere.sink("plc-1", "spots"):
    print(result.instance, result.cause, result.program, int.from_bytes(result.payload, "little"), flush=True)
"""


def attached(*programs):
    return "\n".join(f"""until hollowmere status -o json | grep '"name":"{name}"' >/dev/null; do sleep 0.1; done"""
                     for name in programs)


def reviewed(model):
    return f"until grep -q '^{model}: found . of 3 ' review.txt; do sleep 0.1; done"


class Rollouts(harness.TestCase):
    def test_a_blind_model_shows_up_in_the_review_and_never_drives_the_plc(self):
        for name in ("programs", "rollout"):
            shutil.copytree(ROOT / "examples" / name, self.folder / name)
        self.write("programs/plc.py", PLC)
        work = self.folder / "rollout"
        self.addCleanup(harness.run, "down", "--dir", work / "cluster", expect=None)
        line, blind, mended, promote, back = re.findall("```sh\n(.*?)```", PAGE, re.S)
        # On a busy machine the page's pauses can be too short.
        script = "\n".join([
            "trap 'kill $(jobs -p) 2>/dev/null || true' EXIT", line.replace("sleep 1", attached("count-spots")),
            blind.replace("sleep 1", attached("spots-v2", "pair")).replace("sleep 5", reviewed("spots-v2")),
            mended.replace("sleep 1", attached("spots-v3")).replace("sleep 5", reviewed("spots-v3")),
            "cp plc.txt before.txt", promote, "until grep -q 'spots-v3 7' plc.txt; do sleep 0.1; done",
            back.replace("\n", "\nuntil tail -n 1 plc.txt | grep -q count-spots; do sleep 0.1; done\n", 1)])
        environment = {**os.environ, "PATH": f"{Path(harness.BINARY).parent}:{os.environ['PATH']}",
                       "PYTHONPATH": str(ROOT / "sdk"), "PYTHONDONTWRITEBYTECODE": "1"}
        done = subprocess.run(["timeout", str(2 * harness.PATIENCE_S), "bash", "-e", "-c", script], cwd=self.folder,
                              env=environment, capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        review = (work / "review.txt").read_text()
        self.assertIn("spots-v2: found 0 of 3 defects, and 0 others", review)
        self.assertIn("spots-v3: found 3 of 3 defects, and 0 others", review)
        before = [line.split() for line in (work / "before.txt").read_text().split("\n")[:-1]]
        self.assertEqual({(program, spots) for _, cause, program, spots in before if cause == "None"},
                         {("count-spots", "0"), ("count-spots", "7")})
        heard = (work / "plc.txt").read_text()
        self.assertNotIn("spots-v2", heard)
        cycles = [int(line.split()[0]) // 100_000 for line in heard.splitlines()]
        self.assertEqual(cycles, list(range(cycles[0], cycles[0] + len(cycles))))

    def test_systemd_takes_the_template_and_the_package_has_its_user_and_folder(self):
        if not shutil.which("systemd-analyze"):
            self.skipTest("systemd is missing")
        shutil.copy(UNIT, self.folder)
        done = subprocess.run(["systemd-analyze", "verify", "--man=no", "hollowmere-program@surface-v1.service"],
                              env={**os.environ, "SYSTEMD_UNIT_PATH": f"{self.folder}:"}, capture_output=True,
                              text=True)
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertNotIn("hollowmere", done.stderr)
        unit = configparser.ConfigParser(interpolation=None)
        unit.read(UNIT)
        script = unit["Service"]["ExecStart"].split()[-1]
        self.assertIn(script.replace("%i", "surface-v1"), PAGE)
        postinst = (ROOT / "packaging/debian/postinst").read_text()
        self.assertRegex(postinst, f"useradd .* {unit['Service']['User']}\n")
        self.assertRegex(postinst, f"install -d .*{os.path.dirname(script)}\n")
