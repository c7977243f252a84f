"""Checks the clients' requests and answers against the ledger's revisions.

The streams give the one order, so linearizability needs no search. Each operation must have a point, a revision at
which its answer is true, no earlier than the point of anything that ended before it began. Giving each the earliest
such point leaves the most room for those that follow, so if that fails, every choice fails.
"""
import heapq
from collections import defaultdict

from checker.rules import Violation
from checker.specs import mark
from checker.statuses import is_given_up, is_live, same_status, time_of

EXPECTED_CODES = (None, 0, 200, 404, 409, 412, 429, 503)


def _is_a_cancel(call):
    return call["method"] == "DELETE" and call["path"].startswith(("/v1/changes/", "/v1/changeovers/"))


def answers_are_well_formed(history):
    for call in history.entries["call"]:
        code, reply = call["code"], call["reply"]
        if code not in EXPECTED_CODES and not (code == 202 and _is_a_cancel(call)):
            yield Violation("well formed", f"op {call['op']} was a good request, and got {code}: {reply}")
        elif code and code >= 400 and not (isinstance(reply, dict) and reply.get("reason") and reply.get("message")):
            yield Violation("well formed", f"op {call['op']} got {code} without a reason and a message")
        elif code == 503 and reply["reason"] == "internal_error":
            yield Violation("well formed", f"op {call['op']} was a good request, and got {code}: {reply}")
        elif code == 404 and "revision" not in reply:
            yield Violation("well formed", f"op {call['op']} got 404 without the ledger's revision")


def _contains(whole, part):
    if isinstance(part, dict):
        return isinstance(whole, dict) and all(_contains(whole.get(name), value) for name, value in part.items())
    if isinstance(part, list):
        return isinstance(whole, list) and len(whole) == len(part) and all(map(_contains, whole, part))
    return whole == part


def _is_its_own(change, status):
    if change.operation.at and (change.spec or status["state"] != "retired"):
        following = status.get("next", {})
        return time_of(status) == change.operation.at and _contains(following.get("spec"), change.spec)
    return _contains(status["spec"], change.spec) if change.spec else is_given_up(status)


def answers_stand(history):
    for change in history.changes:
        if change.operation.dry_run:
            continue
        decisions = {error["reason"] for error in change.refused + change.aborted} | {
            "wait" in change.operation.query or status["revision"] for status in change.accepted}
        if len(decisions) > 1:
            yield Violation("the first decision stands", f"{change} got different decisions for one key")
        for error in change.aborted:
            made = history.put_at.get(mark(change.spec), [])
            if not any(status["id"] == change.id and status.get("failed_change", {}).get("reason") == error["reason"]
                       for revision, status in history.events.items() if made and revision > made[0]):
                yield Violation("admitted is saved", f"{change} was told of an abort that the ledger does not have")
        for status in change.accepted:
            if not history.is_told(status):
                yield Violation("admitted is saved", f"{change} was answered with a revision {status['revision']} "
                                "that the ledger does not have")
            elif status["id"] != change.id or not _is_its_own(change, status):
                yield Violation("admitted is saved", f"{change} was answered with a status that it did not ask for")


def puts_have_a_cause(history):
    puts = {mark(change.spec): change for change in history.changes if change.spec}
    for spec, revisions in history.put_at.items():
        change = puts.get(spec)
        if not change:
            yield Violation("nothing refused takes effect", f"nobody asked for revision {revisions[0]}")
        elif not change.may_take_effect():
            yield Violation("nothing refused takes effect", f"{change} took effect at revision {revisions[0]}")
        elif len(revisions) > 1:
            yield Violation("the first decision stands", f"{change} took effect at each of {revisions}")
        elif change.operation.if_match not in (None, history.revision_before(revisions[0])):
            yield Violation("linearizable", f"{change} took effect at {revisions[0]}, although its If-Match was stale")


class Contradiction(Exception):
    pass


class Timeline:
    """Gives each operation its floor (all that had been seen when it began) and its earliest point."""

    def __init__(self, history):
        self.history = history
        self.floors = {}
        self.violations = []
        self.retires = defaultdict(list)  # id -> the requests that may have retired it
        for change in history.changes:
            if not change.spec and change.may_take_effect():
                self.retires[change.id].append(change)
        self.end_of_changeover = {}  # for each revision that is inside an atomic changeover, and not its last
        for operation in history.operations:
            if operation.atomic and not operation.dry_run:
                self._find_changeover(operation)

        seen = [(at, revision, f"the event of revision {revision}") for revision, at in history.told_at.items()]
        heapq.heapify(seen)
        floor, witness = history.first, "the start"
        for operation in history.operations:
            while seen and seen[0][0] < operation.start:
                _, point, name = heapq.heappop(seen)
                floor, witness = max((floor, witness), (self.end_of_changeover.get(point, point), name))
            self.floors[operation.number] = floor
            try:
                point = self._point(operation, floor)
            except Contradiction as contradiction:
                self.violations.append(Violation("linearizable", f"{operation} began after {witness} had shown "
                                                 f"revision {floor}, but {contradiction}"))
                continue
            if operation.answer:
                heapq.heappush(seen, (operation.answer["end"], point, str(operation)))

    def _find_changeover(self, operation):
        history = self.history
        puts = [history.put_at.get(mark(change.spec)) for change in operation.changes if change.spec]
        if not any(puts):
            return
        if not all(puts):
            self.violations.append(Violation("atomic", f"only some puts of {operation} took effect"))
            return
        put_revisions = sorted(revisions[0] for revisions in puts)
        first, last = put_revisions[0], put_revisions[-1]
        ids = {change.id for change in operation.changes}
        for change in operation.changes:
            status = history.status_at(change.id, first)
            if not change.spec and not operation.at and is_live(status) and not is_given_up(status):
                self.violations.append(Violation("atomic", f"{change} had not freed its chain by revision {first}"))
        retires = [revision for change in operation.changes if (revision := self._retired_only_by(change, first))]
        if any(history.events.get(revision, {}).get("id") not in ids
               for revision in range(min(retires, default=first), last)):
            self.violations.append(Violation("atomic", f"the revisions of {operation} are not consecutive"))
        first = min(retires, default=first)
        self.end_of_changeover.update(dict.fromkeys(range(first, last), last))

    def _retired_only_by(self, change, before):
        """The chain's last retirement before a revision, unless another request could have made it."""
        history = self.history
        revision = max((one for one in history.retired_at.get(change.id, []) if one < before), default=None)
        if change.spec or change.operation.at or not revision:
            return None
        rivals = [other for other in self.retires[change.id] if other.operation.start < history.told_at[revision]
                  and (not other.accepted or other.accepted[0]["revision"] >= revision)]
        return revision if len(rivals) == 1 and rivals[0] is change else None

    def _point(self, operation, floor):
        if operation.changes:
            return max(self._point_of_change(change, floor) for change in operation.changes)
        if not operation.answer:
            return floor
        code, reply = operation.answer["code"], operation.answer["reply"]
        if operation.path in ("/v1/ledger", "/v1/chains"):
            return self._point_of_ledger(reply, floor)
        if operation.path != f"/v1/chains/{operation.id}":
            return floor
        if code == 200:
            return self._point_of_status(reply, floor)
        return self._point_of_absence(operation.id, reply, floor)

    def _point_of_change(self, change, floor):
        operation = change.operation
        if change.spec and (revisions := self.history.put_at.get(mark(change.spec))):
            if revisions[0] <= floor:
                raise Contradiction(f"took effect at revision {revisions[0]}")
            return max([revisions[0], *(status["revision"] for status in change.accepted[:1])])
        if change.accepted and not change.spec:
            return self._point_of_status(change.accepted[0], floor)
        if change.refused and operation.answer["code"] == 404:
            return self._point_of_absence(change.id, change.refused[0], floor)
        if change.refused and operation.answer["code"] == 412:
            return self._point_of_mismatch(change.id, operation.if_match, floor)
        return floor

    def _point_of_status(self, status, floor):
        point = max(floor, status["revision"])
        if not same_status(status, self.history.status_at(status["id"], point)):
            raise Contradiction(f"saw {status['id']} {status['state']} at revision {status['revision']}, "
                                f"which is not its status at {point}")
        return point

    def _point_of_absence(self, chain_id, error, floor):
        revision = error.get("revision", floor)
        self._require_readable(revision, floor)
        if self.history.status_at(chain_id, revision):
            raise Contradiction(f"did not find {chain_id} at revision {revision}")
        return revision

    def _point_of_mismatch(self, chain_id, expected, floor):
        status = self.history.status_at(chain_id, floor)
        if not status or status["revision"] != expected:
            return floor
        if not (later := self.history.next_status(chain_id, floor)):
            raise Contradiction(f"was told that revision {expected} is stale, which it never became")
        return later["revision"]

    def _point_of_ledger(self, ledger, floor):
        revision = ledger["revision"]
        self._require_readable(revision, floor)
        listed = {status["id"]: status for status in ledger["chains"]}
        for chain_id in listed.keys() | self.history.chains.keys():
            status = self.history.status_at(chain_id, revision)
            must_be_listed = status and (status["state"] != "retired" or status["grants"])
            if (must_be_listed or chain_id in listed) and not same_status(status, listed.get(chain_id)):
                raise Contradiction(f"has another {chain_id} at revision {revision} than the streams")
        return revision

    def _require_readable(self, revision, floor):
        if not floor <= revision <= self.history.last:
            raise Contradiction(f"read revision {revision} of {self.history.last}")
        if revision in self.end_of_changeover:
            raise Contradiction(f"read revision {revision}, inside an atomic changeover")


def _retires_have_a_cause(history, timeline):
    """Pairs each retirement with a request of its own that could have made it."""
    floors = timeline.floors
    for chain_id, revisions in history.retired_at.items():
        in_doubt = [change for change in timeline.retires[chain_id] if not change.accepted]
        claims = defaultdict(list)  # each answer shows the chain after one retirement, and can claim only that one
        for change in filter(lambda change: change.accepted, timeline.retires[chain_id]):
            shown = change.accepted[0]["revision"]
            claims[max((revision for revision in revisions if revision <= shown), default=None)].append(change)
            expected = change.operation.if_match
            # It may also have made final what an open changeover could still have taken back.
            made_final = [shown] * any(not share.spec for share in history.shares.ended_at.get(shown, []))
            # That can take two revisions in a row, which then have one stamp.
            stamp, before = change.accepted[0].get("changed"), history.events.get(shown - 1, {})
            if made_final and stamp and (before.get("id"), before.get("changed")) == (chain_id, stamp):
                made_final = [shown - 1, shown]
            if expected not in (None, shown) and not any(
                    history.revision_before(one) == expected for one in revisions + made_final if one <= shown):
                yield Violation("linearizable", f"{change} was accepted, although its If-Match was stale")
        # A request with If-Match fits only one retirement, so it is spent first.
        spare = sorted(in_doubt, key=lambda change: change.operation.if_match is None)
        for revision in revisions:
            cause = next((change for change in claims[revision] + spare if floors[change.operation.number] < revision
                          and change.operation.if_match in (None, history.revision_before(revision))), None)
            if not cause:
                yield Violation("admitted is saved", f"nobody asked to retire {chain_id} at revision {revision}")
            spare = [change for change in spare if change is not cause]


def calls_are_linearizable(history):
    timeline = Timeline(history)
    yield from timeline.violations
    yield from _retires_have_a_cause(history, timeline)


def revoked_tokens_get_nothing(history):
    for token in history.entries["token"]:
        history.cases["revoked tokens tried"] += 1
        if token["streamed"] or set(token["codes"]) - {None, 0, 401, 429, 503}:
            yield Violation("revoked tokens", f"the token that was revoked at revision {token['revoked']} was sent "
                            f"revision {token['streamed']}, and answered {token['codes']}")


RULES = [answers_are_well_formed, answers_stand, puts_have_a_cause, calls_are_linearizable, revoked_tokens_get_nothing]
TIMED_RULES = []
