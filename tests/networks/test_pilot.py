"""examples/pilot, on its ring of bridges and as a user without root gets it. Lateness is only reported."""
import contextlib
import os
import sys
from pathlib import Path

from rings import harness

ROOT = Path(__file__).parents[2]
sys.path += [str(ROOT / "sdk"), str(ROOT / "examples/pilot")]
os.environ.update(PYTHONPATH=str(ROOT / "sdk"), PILOT_SHRINK="10")

import demo  # noqa: E402
import sites  # noqa: E402


class Pilot(harness.TestCase):
    def play(self, site):
        if harness.SANITIZED:
            self.skipTest("a sanitizer leaves an agent too slow for these deadlines")
        cleanup = self.enterContext(contextlib.ExitStack())
        try:
            pilot = demo.Pilot(site(self.folder, cleanup, harness.BINARY), cleanup)
        except PermissionError as refusal:
            self.skipTest(f"this user may not make network namespaces: {refusal}")
        pilot.play()
        print(*pilot.facts, *pilot.timings, sep="\n")
        self.assertEqual([words for kept, words in pilot.facts if not kept], [])

    def test_on_a_ring_of_bridges(self):
        self.play(sites.Ring)

    def test_without_root(self):
        self.play(sites.Desk)
