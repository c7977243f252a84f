"""What `GET /v1/history` tells at the end. Each request gave its key as its message."""
from collections import Counter

from checker.rules import Violation
from checker.statuses import is_revocation


def _reads(history):
    return [call["reply"] for call in history.reads("/v1/history")]


def _with_gaps_of(later, read):
    """The measurement of a gap takes no revision, so it can come between two reads. It never changes or goes."""
    entries = [{**entry, **{name: other[name] for name in ("measured", "gap_us", "sink") if name in other}}
               if entry.get("measured") is False and other.get("measured") else entry
               for entry, other in zip(read["entries"], later["entries"])]
    return {**read, "entries": [*entries, *read["entries"][len(entries):]]}


def controllers_tell_one_history(history):
    for first, other in zip(_reads(history), _reads(history)[1:]):
        if other["revision"] == first["revision"] and other not in (first, _with_gaps_of(other, first)):
            only = [entry for entry in other["entries"] if entry not in first["entries"]]
            yield Violation("history", f"controllers tell different histories: {only[:2]}")


def whole_histories(history):
    return [read["entries"] for read in _reads(history)[:1] if not read["omitted"] and "complete_after" not in read]


def each_request_is_told_once(history):
    for entries in whole_histories(history):
        told = Counter((entry.get("message"), entry.get("chain"), entry["kind"]) for entry in entries)
        for change in history.changes:
            operation = change.operation
            if operation.dry_run or "message" not in operation.query:
                continue
            if change.accepted and change.accepted[0]["changed"].get("message") == operation.key:
                revision = change.accepted[0]["revision"]
                if not change.spec and (history.status_at(change.id, revision - 1) or {}).get("state") == "retired":
                    continue  # it only cut short the draining, or made an open changeover's retire final
                kinds = ["timed"] if operation.at else ["added", "changed", "retired"]
            elif change.aborted:
                kinds = ["added", "changed"]
            elif change.refused and operation.method == "PUT" and operation.answer["code"] == 409:
                kinds = ["refused"]
            else:
                continue
            history.cases["requests found in the history"] += 1
            if (times := sum(told[operation.key, change.id, kind] for kind in kinds)) != 1:
                yield Violation("history", f"{change} is told {times} times as {kinds}")


def each_revocation_is_told_once(history):
    for entries in whole_histories(history):
        told = Counter(entry["chain"] for entry in entries if entry.get("state") == "revoked"
                       and entry["chain"] in history.chains and entry["kind"] != "cancelled")
        happened = Counter(status["id"] for before, status in history.transitions() if is_revocation(before, status))
        for chain_id in happened | told:
            if told[chain_id] != happened[chain_id]:
                yield Violation("history", f"{chain_id} was revoked {happened[chain_id]} times, and the history tells "
                                f"of {told[chain_id]}")


RULES = [controllers_tell_one_history, each_request_is_told_once, each_revocation_is_told_once]
TIMED_RULES = []
