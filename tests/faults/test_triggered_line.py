"""Triggered chains under faults, with real processes. No rule here depends on how long anything takes."""
import shutil
import tempfile
import unittest
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import triggered_line
from checker.rules import parts


def broken_rules(takers, words):
    """`takers` has the hosts that took each part, and a word is a part, its `skipped` and its `may_have_skipped`."""
    entries = {"push": [{"chain": "c", "tag": tag, "taken_us": tag, "host": host, "is_taken": host in hosts}
                        for tag, hosts in enumerate(takers) for host in "ab"],
               "part": [{"chain": "c", "node": "plc", "host": "a", "at": at, "tag": tag, "content": tag, "cause": None,
                         "skipped": skipped, "may_have_skipped": is_unknown}
                        for at, (tag, skipped, is_unknown) in enumerate(words)]}
    return [rule for rule in parts.RULES if list(rule(SimpleNamespace(entries=entries, cases=Counter())))]


class TriggeredLine(unittest.TestCase):
    def test_the_rules_catch_a_spoiled_record(self):
        takers, first = ["a", "a", "", "b"], (0, 0, True)
        for words in [first, (3, 1, False)], [first, (3, 0, True)], [first, (1, 0, False), (3, 0, False)]:
            self.assertEqual(broken_rules(takers, words), [])
        for words in [first, (3, 0, False)], [first, (3, 2, True)], [first, first], [(1, 0, False)]:
            self.assertEqual(broken_rules(takers, words), [parts.each_part_has_one_word_in_order])
        self.assertEqual(broken_rules(["ab"], [first]), [parts.one_host_takes_each_part])
        self.assertEqual(broken_rules(["a"], [(1, 0, True)]), [parts.parts_have_their_own_results])

    def test_each_part_is_accounted_for(self):
        folder = Path(tempfile.mkdtemp(prefix="hollowmere-parts-"))
        history = triggered_line.record_run(folder, 1, ["pause_agent", "kill_agent", "drain"])
        self.assertEqual(triggered_line.report(history, timed=False), [], f"The record and the logs are in {folder}")
        self.assertGreater(history.cases["parts: good"], 0)
        shutil.rmtree(folder)
