"""No number, enumerator or alternative that a release has stored or sent is changed or used again (N1504).

Recorded logs cannot show that, since a field that is empty is never written."""
from __future__ import annotations

import unittest
from pathlib import Path

from declarations import Declarations, declared_by, declared_in

ROOT = Path(__file__).resolve().parents[2]
RETIRED = "(retired)"


def released() -> Declarations:
    lines = (ROOT / "tests/formats/released.txt").read_text(encoding="utf-8").splitlines()
    rows = (line.split(" ", 2) for line in lines if not line.startswith("#"))
    return {(name, int(number)): declaration for name, number, declaration in rows}


def breaches(before: Declarations, now: Declarations) -> list[str]:
    return [f"{name} {number} was `{was}`, and is `{now.get((name, number), RETIRED)}`"
            for (name, number), was in before.items() if now.get((name, number), RETIRED) != was]


class ReleasedTest(unittest.TestCase):
    maxDiff = None

    def test_the_source_only_adds_to_what_is_released(self) -> None:
        self.assertGreater(len(released()), 1_000)
        self.assertEqual(breaches(released(), declared_in(ROOT / "src")), [])

    def test_the_converter_knows_each_number_that_has_changed_since_its_frozen_release(self) -> None:
        converted_by_hand = {("Holding", 121), ("Flaw", 2), *(("Condition", number) for number in range(1, 8))}
        only_respelt = {("Chain", 8), ("Timed", 110), ("delivery::SinkRecord", 7)}
        never_converted = {("ledger::Cancel", 1), ("ledger::Cancel", 110), ("ledger::Command::action", 14),
                           ("ledger::Repair::Item", 6)}
        today = declared_in(ROOT / "src")
        changed = {key for key, was in declared_in(ROOT / "converter/frozen").items() if today.get(key, was) != was}
        self.assertEqual(changed, converted_by_hand | only_respelt | never_converted)

    def test_each_kind_of_breach_is_seen_and_additions_pass(self) -> None:
        source = """enum class Kind : int { a, b };
                    struct Pair { int x = 0; PACKED_FIELDS; };
                    struct Row { Kind kind = Kind::a; int size = 0; TAGS(kind = 1, size = 2); };
                    using Message = std::variant<Pair, Row>;"""
        before = declared_by([source]) | {("Row", 3): RETIRED}
        for old, new in (("a, b", "a, c, b"), ("int size", "bool size"), ("size = 0", "size = 1"),
                         ("size = 2", "size = 4"), ("Pair, Row", "Row, Pair"), ("x = 0;", "x = 0; int y = 0;"),
                         ("TAGS(", "int more = 0; TAGS(more = 3, ")):
            self.assertNotEqual(breaches(before, declared_by([source.replace(old, new)])), [], new)
        for old, new in (("a, b", "a, b, c"), ("Row>", "Row, Pair>"), ("TAGS(", "int more = 0; TAGS(more = 4, ")):
            self.assertEqual(breaches(before, declared_by([source.replace(old, new)])), [], new)
