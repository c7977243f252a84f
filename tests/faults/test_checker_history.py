"""The checker tells a late measurement from controllers that disagree on the past."""
import unittest
from unittest import mock

from checker.rules.diary import controllers_tell_one_history

ESTIMATED = {"kind": "displaced", "chain": "c", "went_to": ["e1"], "gap_us": None, "measured": False, "sink": "plc"}
MEASURED = {**ESTIMATED, "gap_us": 20_000, "measured": True, "sink": "hmi"}


def violations(*reads):
    calls = [{"reply": {"revision": 7, "entries": entries}} for entries in reads]
    return len(list(controllers_tell_one_history(mock.Mock(reads=lambda path: calls))))


class OneHistory(unittest.TestCase):
    def test_a_later_read_may_have_gained_a_measurement(self):
        self.assertEqual(violations([ESTIMATED], [MEASURED], [MEASURED]), 0)

    def test_any_other_difference_is_caught(self):
        for first, later in (([MEASURED], [ESTIMATED]), ([MEASURED], [{**MEASURED, "gap_us": 1}]),
                             ([ESTIMATED], [{**ESTIMATED, "gap_us": 1}]), ([ESTIMATED], [{**MEASURED, "went_to": []}]),
                             ([ESTIMATED], []), ([], [MEASURED])):
            with self.subTest(first=first, later=later):
                self.assertEqual(violations(first, later), 1)
