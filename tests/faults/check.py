"""Checks a record (see record.py) against the promises. It needs no cluster, and exits 1 on a violation.

    python3 check.py [--timed] [--faults faults.txt] record.jsonl
"""
import argparse
import sys
from collections import Counter
from math import ceil

import check_calls
import check_ledger
import check_protection
import check_service
import check_timed
import fault_times
from history import History, fallbacks, is_live, is_switch, mark, parts_of
from record import load

SHOWN_FOR_EACH_PROMISE = 5
# The timed rules hold on a machine that keeps no agent waiting for longer than the manual allows: most until frames are
# dropped, one until a link is doubted, and one until a keep-alive is missed.
BEARABLE_STALL_S = 0.24
LESS_BEARABLE_STALL_S = {check_service.healthy_chains_keep_their_grants: 0.034,
                         check_protection.no_gap_is_longer_than_stated: 0.004}


def timed_rules(stall_s=0):
    return [rule for rule in check_timed.TIMED_CHECKS + check_service.TIMED_CHECKS + check_protection.TIMED_CHECKS
            if stall_s < LESS_BEARABLE_STALL_S.get(rule, BEARABLE_STALL_S)]


def violations(history, timed, stall_s=0):
    checks = check_ledger.CHECKS + check_calls.CHECKS + check_service.CHECKS + check_protection.CHECKS
    checks += check_timed.CHECKS + (timed_rules(stall_s) if timed else [])
    return [found for check in checks for found in check(history)]


def _gap_rows(history):
    kinds = {node["id"]: node["kind"] for node in history.plant["nodes"]}
    for fault, status, lost in check_protection.gaps(history):
        away = {index for other in history.entries["fault"] if other["start"] < fault["start"] < other["end"]
                for index in other["controllers"]}
        yield (f"gaps: {kinds.get(parts_of(fault)[0], 'link')} failed, {len(away)} controllers down, "
               f"{check_protection.allowed_cycles(history, status)} cycles stated, {lost} lost")


def coverage(history):
    """Counts what happened. A record without violations says little unless the hard cases are in it."""
    counts = Counter(revisions=len(history.events), requests=len(history.entries["call"]))
    counts.update(f"answers {call['code'] or 'missing'}" for call in history.entries["call"] if call["code"] != 0)
    counts.update(f"streams opened: {watch['code']}" for watch in history.entries["watch"])
    for fault in history.entries["fault"]:
        counts.update(["faults", f"faults: {fault['how']}{' of controllers' * bool(fault['controllers'])}"])
    counts.update(f"chains {status['state']}" for before, status in history.transitions()
                  if not before or before["state"] != status["state"])
    for change in history.changes:
        if change.spec and mark(change.spec) in history.put_at:
            counts["puts in effect without an answer"] += not change.accepted
            counts["puts answered on a retry"] += bool(change.accepted) and change.operation.was_in_doubt
            counts["puts in atomic changeovers"] += change.operation.atomic
        counts.update(f"refusals: {error['reason']}" for error in change.refused[:1])
    counts.update(f"plant changes: {operation.answer['code']}" for operation in history.operations
                  if (operation.method, operation.path) == ("PUT", "/v1/plant") and operation.answer)
    counts.update(f"maintenance: {begun.body['action']}" for begun, _ in history.maintenance())
    for status in history.events.values():
        counts["revisions with fallbacks"] += bool(fallbacks(status))
        counts["revisions with protection missing"] += status.get("protection_missing", False)
        counts["revisions with a frame rate"] += "rate_hz" in status["spec"]
    for before, status in history.transitions():
        counts["timed changes made"] += is_switch(before, status)
        counts["chains back by themselves"] += bool(before) and is_live(status) > is_live(before) and (
            before["spec"] == status["spec"])
    counts["edits"] = sum(1 for _ in check_ledger.edits(history))
    counts["chains moved on request"] = sum(len(operation.answer["reply"].get("moved", []))
                                            for operation in history.operations if operation.answer)
    counts.update(_gap_rows(history))
    counts["repairs timed"] = sum(1 for _ in check_service.repair_times(history))
    counts["repairs timed under a changing majority"] = sum(
        1 for _ in check_service.repair_times(history, changing_majority_only=True))
    return counts


def describe(found):
    shown, lines = Counter(), []
    for violation in found:
        shown[violation.promise] += 1
        if shown[violation.promise] <= SHOWN_FOR_EACH_PROMISE:
            lines.append(f"VIOLATION [{violation.promise}] {violation.message}")
    return "\n".join([*lines, f"{len(found)} violations {dict(shown) or ''}"])


def tabulate(counts):
    return "\n".join(f"{count:10,}  {name}" for name, count in sorted(counts.items()))


def spread(seconds):
    if not (ordered := sorted(seconds)):
        return "none"
    median, p99, longest = (1000 * ordered[ceil(share * len(ordered)) - 1] for share in (0.5, 0.99, 1))
    return f"median {median:.0f} ms, p99 {p99:.0f} ms, longest {longest:.0f} ms of {len(ordered)}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("records", nargs="+")
    parser.add_argument("--timed", action="store_true", help="also check repair times, and that healthy chains lose "
                        "nothing; the records must list every fault")
    parser.add_argument("--faults", help="a plain list of the faults that others caused: see fault_times.py")
    options = parser.parse_args()
    history = History(load(*options.records) + (fault_times.load(options.faults) if options.faults else []))
    found = violations(history, options.timed)
    print(tabulate(coverage(history)))
    print("until a chain runs again or is revoked:", spread(time for _, time in check_service.repair_times(history)))
    print(describe(found))
    return bool(found)


if __name__ == "__main__":
    sys.exit(main())
