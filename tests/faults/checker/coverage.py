"""What a record has put to the test."""
from collections import Counter

from checker.faults import targets
from checker.rules import ledger, protection, repairs
from checker.specs import mark
from checker.statuses import fallbacks


def _gap_rows(history):
    kinds = {node["id"]: node["kind"] for node in history.plant["nodes"]}
    for fault, status, lost in protection.gaps(history):
        away = {index for other in history.faults.all if other["start"] < fault["start"] < other["end"]
                for index in other["controllers"]}
        yield (f"gaps: {'stage' if 'program' in fault else kinds.get(targets(fault)[0], 'link')} failed, "
               f"{len(away)} controllers down, {protection.allowed_cycles(history, status)} cycles stated, {lost} lost")


def coverage(history):
    """Counts what happened. A record without violations says little unless the hard cases are in it.

    The rules add their own counts, so run them first.
    """
    counts = Counter(revisions=len(history.events), requests=len(history.entries["call"]))
    counts.update(f"answers {call['code'] or 'missing'}" for call in history.entries["call"] if call["code"] != 0)
    counts.update(f"streams opened: {watch['code']}" for watch in history.entries["watch"])
    for fault in history.faults.all:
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
        counts["revisions of graphs"] += "sources" in status["spec"] or "sinks" in status["spec"]
        counts["revisions of graphs that do without an end"] += "without" in status
        counts["revisions with seats"] += any("seats" in hop for grant in status["grants"] for hop in grant["hops"])
        counts["revisions with a frame rate"] += "rate_hz" in status["spec"]
    counts["edits"] = sum(1 for _ in ledger.edits(history))
    counts["chains moved on request"] = sum(len(operation.answer["reply"].get("moved", []))
                                            for operation in history.operations if operation.answer)
    counts.update(_gap_rows(history))
    counts["repairs timed"] = len(repairs.repair_times(history))
    counts["repairs timed under a changing majority"] = len(repairs.repair_times(history, changing_majority_only=True))
    return +(counts + history.cases)
