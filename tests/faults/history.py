"""A record, indexed for the checks: the ledger's revisions as the streams told them, and the clients' operations."""
from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from itertools import accumulate
from typing import Optional
from urllib.parse import parse_qs, unquote, urlsplit

OVER = ("revoked", "retired")
STATUS_FIELDS = ("id", "state", "revision", "spec", "grants", "reason", "message", "fallbacks", "exposed", "gap_us",
                 "protection_missing", "standby_missing", "degraded", "unheard", "next")


@dataclass(frozen=True)
class Violation:
    promise: str
    message: str


def same_status(one, other):
    return one is not None and other is not None and all(one.get(name) == other.get(name) for name in STATUS_FIELDS)


def is_live(status):
    return status is not None and status["state"] not in OVER


def mark(spec):
    """What tells the spec of one request from every other's."""
    return spec["id"], spec["deadline_us"], spec["bytes"]


def spec_of(status, grant):
    return grant.get("spec", status["spec"])


def time_of(status):
    """The time that its next change is set for, in seconds since 1970, or None."""
    return datetime.fromisoformat(status["next"]["at"]).timestamp() if status and "next" in status else None


def is_waiting(status):
    """It has no spec in force until its time."""
    return status.get("next", {}).get("change") == "add"


def is_switch(before, status):
    """Whether the status is what the timed change of the one before asked for."""
    if not before or "next" not in before or "next" in status:
        return False
    if "spec" not in before["next"]:
        return status["state"] == "retired"
    return is_live(status) and status["spec"] == before["next"]["spec"]


def in_force(grants):
    """Without those of a timed change, which carry nothing yet."""
    return [grant for grant in grants if not grant.get("upcoming")]


def period_us(plant, spec):
    """The time between two cycles, as the sink counts them."""
    return 1e6 / spec["rate_hz"] if "rate_hz" in spec else spec.get("period_us", plant["cycle_us"])


def fallbacks(status):
    return status.get("fallbacks", [])


def parts_of(listing):
    """Of a fault, or of anything else that lists nodes and links."""
    return listing.get("nodes", []) + listing.get("links", [])


def covered(fallback):
    return set(parts_of(fallback["covers"]))


def new_grants(before, status):
    had = [grant["hops"] for grant in before["grants"]] if before else []
    return [grant for grant in status["grants"] if grant["hops"] not in had]


def new_paths(before, status):
    """Grants and fallbacks that take new room. A fallback that becomes a grant takes none."""
    had = [grant["hops"] for grant in before["grants"] + fallbacks(before)] if before else []
    return [grant for grant in status["grants"] + fallbacks(status) if grant["hops"] not in had]


def begun(fault):
    """The earliest moment at which it can have taken hold."""
    return fault.get("begun", fault["start"])


def lost_cycles(counts):
    return counts["cycles"] - counts["on_time"] - counts["missed"]["jitter"]


def is_decision(code):
    return code in (200, 400, 404, 409, 412)


@dataclass
class Change:
    """One put or retire, alone or in a changeover, over all its attempts."""
    operation: "Operation"
    id: str
    spec: Optional[dict]  # None for a retire
    accepted: list = field(default_factory=list)  # the statuses that came as answers
    refused: list = field(default_factory=list)  # the errors that came as answers

    def may_take_effect(self):
        operation = self.operation
        return not operation.dry_run and not self.refused and bool(self.accepted or operation.was_in_doubt)

    def __str__(self):
        return f"op {self.operation.number} ({'put' if self.spec else 'retire'} {self.id})"


class Operation:
    def __init__(self, attempts):
        first = attempts[0]
        url = urlsplit(first["path"])
        self.attempts = attempts
        self.number, self.method, self.start = first["op"], first["method"], first["start"]
        self.if_match, self.body, self.path = first["if_match"], first["body"], url.path
        self.query = parse_qs(url.query)
        self.dry_run = "dry_run" in self.query
        self.id = unquote(url.path.split("/")[3]) if url.path.startswith("/v1/chains/") else None
        self.is_changeover = (self.method, self.path) == ("POST", "/v1/changeovers")
        at = self.body.get("at") if self.is_changeover else unquote(url.path.partition("/v1/changeovers/")[2])
        self.at = datetime.fromisoformat(at).timestamp() if at else None  # that it is set for, or cancels
        self.atomic = self.is_changeover and bool(self.at or self.body["atomic"])
        self.answers = [attempt for attempt in attempts if is_decision(attempt["code"])]
        self.answer = self.answers[0] if self.answers else None
        self.was_in_doubt = any(attempt["code"] is None or attempt["code"] >= 500 for attempt in attempts)
        self.changes = self._changes()

    def _changes(self):
        if self.is_changeover:
            changes = [Change(self, item.get("id") or item["chain"]["id"], item.get("chain"))
                       for item in self.body["changes"]]
        elif self.id and self.method != "GET":
            changes = [Change(self, self.id, self.body)]
        else:
            return []
        for answer in self.answers:
            reply = answer["reply"]
            results = reply["results"] if answer["code"] == 200 and not self.id else [reply] * len(changes)
            for change, result in zip(changes, results, strict=True):
                if answer["code"] == 200 and "state" in result:
                    change.accepted.append(result)
                elif answer["code"] != 200 or result.get("status") not in (429, 503):
                    change.refused.append(result)
                else:
                    self.was_in_doubt = True
        return changes

    def __str__(self):
        return f"op {self.number} ({self.method} {self.path})"


def _specs_put(before, status):
    """Those that only a put can have brought. One that was set for a time, or asked to come back, needs no second."""
    was_set, is_set = ((one or {}).get("next", {}).get("spec") for one in (before, status))
    if is_set and is_set != was_set:
        yield is_set
    if is_waiting(status) or is_switch(before, status):
        return
    may_come_back = before and before["state"] == "revoked" and before["spec"].get("readmit")
    if not before or mark(before["spec"]) != mark(status["spec"]) or (
            is_live(status) > is_live(before) and not may_come_back):
        yield status["spec"]


class History:
    def __init__(self, entries):
        self.entries = defaultdict(list)
        for entry in entries:
            self.entries[entry["kind"]].append(entry)
        [self.begin] = self.entries["begin"]
        self.plant = self.begin["plant"]
        self.first = self.begin["ledger"]["revision"]

        self.events = {}  # revision -> status, as first told
        self.told_at = {}
        for event in sorted(self.entries["event"], key=lambda event: event["at"]):
            if "id" in event["line"]:
                self.events.setdefault(event["line"]["revision"], event["line"])
                self.told_at.setdefault(event["line"]["revision"], event["at"])
        self._tellings = list(zip(self.told_at.values(), accumulate(self.told_at, max)))
        self.events = dict(sorted(self.events.items()))
        self.last = max(self.events, default=self.first)

        self.chains = defaultdict(list)  # id -> its statuses in order
        for status in [*self.begin["ledger"]["chains"], *self.events.values()]:
            self.chains[status["id"]].append(status)
        self.chains = dict(self.chains)

        attempts = defaultdict(list)
        for call in self.entries["call"]:
            attempts[call["op"]].append(call)
        self.operations = sorted(map(Operation, attempts.values()), key=lambda operation: operation.start)
        self.changes = [change for operation in self.operations for change in operation.changes]

        self.put_at = defaultdict(list)  # a spec's mark -> the revisions at which it came into force, or was set to
        self.retired_at = defaultdict(list)  # id -> the revisions at which it became retired, other than at a set time
        for before, status in self.transitions():
            if status["state"] == "retired" and (before is None or before["state"] != "retired"):
                if not (is_switch(before, status) or before and is_waiting(before) and self.may_cancel(before, status)):
                    self.retired_at[status["id"]].append(status["revision"])
            for spec in _specs_put(before, status):
                self.put_at[mark(spec)].append(status["revision"])

    def may_cancel(self, before, status):
        """Whether a request to cancel the timed change of one status can have led to the next."""
        return any(operation.method == "DELETE" and operation.at == time_of(before)
                   and operation.start < self.told_at[status["revision"]]
                   and (operation.answer["code"] == 200 if operation.answer else operation.was_in_doubt)
                   for operation in self.operations)

    def accepted(self, path):
        return [operation for operation in self.operations if operation.path == path and operation.method != "GET"
                and operation.answer and operation.answer["code"] == 200]

    def maintenance(self):
        """Yields each cordon or drain with the uncordon that ended it, or None; one client does them in turn."""
        operations = self.accepted("/v1/maintenance")
        for first, ended in zip(operations, [*operations[1:], None]):
            if first.body["action"] != "uncordon":
                yield first, ended

    def plant_faults(self):
        return [fault for fault in self.entries["fault"] if parts_of(fault)]

    def deliveries(self):
        return [call for call in self.entries["call"] if call["path"] == "/v1/delivery" and call["code"] == 200]

    def revision_at(self, time):
        """The newest revision that a stream had told by then."""
        count = bisect_right(self._tellings, time, key=lambda telling: telling[0])
        return self._tellings[count - 1][1] if count else self.first

    def status_at(self, chain_id, revision):
        statuses = self.chains.get(chain_id, [])
        count = bisect_right(statuses, revision, key=lambda status: status["revision"])
        return statuses[count - 1] if count else None

    def next_status(self, chain_id, revision):
        statuses = self.chains.get(chain_id, [])
        count = bisect_right(statuses, revision, key=lambda status: status["revision"])
        return statuses[count] if count < len(statuses) else None

    def revision_before(self, revision):
        """The revision that the chain had until this one changed it."""
        before = self.status_at(self.events[revision]["id"], revision - 1)
        return before["revision"] if before else 0

    def transitions(self):
        for revision, status in self.events.items():
            yield self.status_at(status["id"], revision - 1), status

    def is_told(self, status):
        return same_status(status, self.status_at(status["id"], status["revision"]))
