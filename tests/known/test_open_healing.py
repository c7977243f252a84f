"""Open bugs of healing."""
import argparse
import sys
import unittest
from pathlib import Path

import harness
from known import demand, expected_failure

sys.path.insert(0, str(Path(__file__).parents[2] / "bench/planner"))
import wear  # noqa: E402


class Healing(unittest.TestCase):
    @expected_failure("K48", by_chance=True)
    def test_a_full_plant_has_all_its_protection_again_once_every_part_is_back(self):
        options = argparse.Namespace(binary=Path(harness.BINARY), cells=4, failures=50, overlap=1, pause_ms=3_000,
                                     turnover=0, live=False)
        before, after, _ = wear.trial(options, "tree", "protected", 11)
        self.assertGreater(before.whole, 0)
        demand(after.whole >= before.whole, f"{after.whole} of {before.whole} chains are protected again")
