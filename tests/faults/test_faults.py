"""A short run of real processes under racing load and faults. campaign.py makes the long ones."""
import os
import shutil
import tempfile
import unittest
from pathlib import Path

import check
from campaign import has_snapshot, record_run
from checker.coverage import coverage

# Such a build is slow by itself, which no stall shows.
SANITIZED = bool(os.environ.get("HOLLOWMERE_SANITIZE"))


class PromisesHoldUnderFaults(unittest.TestCase):
    def run_and_check(self, seed, seconds, **cluster):
        folder = Path(tempfile.mkdtemp(prefix="hollowmere-faults-"))
        history = record_run(folder, seed, seconds, **cluster)
        self.assertFalse(bool(check.report(history, not SANITIZED)), f"The record and the logs are in {folder}")
        counts = coverage(history)
        for happened in ["faults", "answers 200", "answers 409", "answers missing", "chains running",
                         "revisions with fallbacks"]:
            self.assertGreater(counts[happened], 0, happened)
        if seed % 2:
            self.assertTrue(has_snapshot(folder), "the ballast has not filled the log")
        shutil.rmtree(folder)

    def test_three_controllers(self):
        self.run_and_check(seed=1, seconds=40)

    def test_five_controllers(self):
        self.run_and_check(seed=2, seconds=20, controllers=5)
