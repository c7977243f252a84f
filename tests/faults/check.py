"""Checks a record (see checker/record.py) against the promises. It needs no cluster, and exits 1 on a violation.

    python3 check.py [--timed] [--faults faults.txt] record.jsonl...
"""
import argparse
import sys
from collections import Counter
from math import ceil

from checker import fault_times
from checker.coverage import coverage
from checker.history import History
from checker.record import load
from checker.rules import (bystanders, calls, changes, delivery, diary, ledger, parts, programs, protection, repairs,
                           room, timed)

MODULES = [ledger, calls, repairs, bystanders, room, delivery, protection, timed, programs, parts, changes, diary]
SHOWN_FOR_EACH_RULE = 4


def findings(history, timed):
    """By rule, and also those that a stall explains."""
    history.cases.clear()
    return {rule.__name__: list(rule(history)) for module in MODULES
            for rule in module.RULES + module.TIMED_RULES * timed}


def broken(found):
    return [violation for some in found.values() for violation in some if not violation.stalled]


def violations(history, timed):
    return broken(findings(history, timed))


def describe(found):
    lines, counts = [], {False: Counter(), True: Counter()}
    for rule, some in found.items():
        for violation in some:
            counts[violation.stalled][rule] += 1
            if not violation.stalled and counts[False][rule] <= SHOWN_FOR_EACH_RULE:
                lines.append(f"VIOLATION [{violation.promise}] {rule}: {violation.message[:500]}")
    return "\n".join([*lines, f"{counts[False].total()} violations {dict(counts[False]) or ''}",
                      f"{counts[True].total()} more that stalls explain {dict(counts[True]) or ''}"])


def tabulate(counts):
    return "\n".join(f"{count:10,}  {name}" for name, count in sorted(counts.items()))


def spread(seconds):
    if not (ordered := sorted(seconds)):
        return "none"
    median, p99, longest = (1000 * ordered[ceil(share * len(ordered)) - 1] for share in (0.5, 0.99, 1))
    return f"median {median:.0f} ms, p99 {p99:.0f} ms, longest {longest:.0f} ms of {len(ordered)}"


def report(history, timed):
    """Prints what was tried and found, and gives the violations."""
    found = findings(history, timed)
    print(tabulate(coverage(history)))
    print("until a chain runs again or is revoked:", spread(repairs.repair_times(history)))
    for of in sorted({stall["of"] for stall in history.entries["stall"]}):
        print(f"stalls, {of}:", spread(stall["seconds"] for stall in history.entries["stall"] if stall["of"] == of))
    print(describe(found), flush=True)
    return broken(found)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("records", nargs="+")
    parser.add_argument("--timed", action="store_true", help="also check repair times, and that healthy chains lose "
                        "nothing; the records must list every fault")
    parser.add_argument("--faults", help="a plain list of the faults that others caused: see fault_times.py")
    options = parser.parse_args()
    history = History(load(*options.records) + (fault_times.load(options.faults) if options.faults else []))
    return bool(report(history, options.timed))


if __name__ == "__main__":
    sys.exit(main())
