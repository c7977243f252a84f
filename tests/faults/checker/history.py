"""A record, indexed for the checks: the ledger's revisions as the streams told them, and the clients' operations."""
from bisect import bisect_right
from collections import Counter, defaultdict
from itertools import accumulate
from math import inf

from checker.faults import Faults
from checker.operations import Operation
from checker.shares import Shares
from checker.specs import mark, readmits
from checker.statuses import is_given_up, is_live, is_switch, is_waiting, same_status, time_of, unix
from checker.topology import Paths


def _specs_put(shares, before, status):
    """Those that only a put can have brought. One that was set for a time, has asked to come back, has outlived its
    revoked predecessor, or is the committed one again after an abort needs no second."""
    was_set, is_set = ((one or {}).get("next", {}).get("spec") for one in (before, status))
    if is_set and is_set != was_set:
        yield is_set
    if is_waiting(status) or is_switch(before, status) or shares.goes_back(before, status):
        return
    may_come_back = before and before["state"] == "revoked" and (
        readmits(before["spec"]) or before["revision"] in shares.shown_at and "reserved" in before)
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
        self.paths = Paths(self.plant)
        self.cases = Counter()  # what the rules have looked at

        self.events = {}  # revision -> status, as first told
        self.told_at = {}
        for event in sorted(self.entries["event"], key=lambda event: event["at"]):
            if "id" in event["line"]:
                self.events.setdefault(event["line"]["revision"], event["line"])
                self.told_at.setdefault(event["line"]["revision"], event["at"])
        self._date_by_answers()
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
        self.changes_of = defaultdict(list)  # by chain
        for change in self.changes:
            self.changes_of[change.id].append(change)

        self.faults = Faults(self)
        self.shares = Shares(self.chains)
        self.outcomes = {change["id"]: change  # as it was last read
                         for call in sorted(self.reads("/v1/changes"), key=lambda call: call["start"])
                         for change in call["reply"]["changes"]}

        self.put_at = defaultdict(list)  # a spec's mark -> the revisions at which it came into force, or was set to
        self.retired_at = defaultdict(list)  # id -> the revisions at which it became retired, other than at a set time
        for before, status in self.transitions():
            if is_given_up(status) and not (before and is_given_up(before)):
                if not (is_switch(before, status) or self._is_aborted_add(status)
                        or before and is_waiting(before) and self.may_cancel(before, status)):
                    self.retired_at[status["id"]].append(status["revision"])
            for spec in _specs_put(self.shares, before, status):
                self.put_at[mark(spec)].append(status["revision"])

    def _date_by_answers(self):
        """On a busy machine the streams are read late. An answer shows that all revisions up to its own were made."""
        shown = sorted((call["reply"]["revision"], call["end"]) for call in self.entries["call"]
                       if call["code"] in (200, 404) and call["path"].startswith(("/v1/chains", "/v1/ledger"))
                       and "revision" in call["reply"] and "dry_run" not in call["path"])
        earliest = inf
        for revision in sorted(self.told_at, reverse=True):
            while shown and shown[-1][0] >= revision:
                earliest = min(earliest, shown.pop()[1])
            self.told_at[revision] = min(self.told_at[revision], earliest)
        self.told_at = dict(sorted(self.told_at.items(), key=lambda told: told[1]))

    def is_aborted(self, change_id):
        return self.outcomes.get(change_id, {}).get("state") in ("aborting", "aborted")

    def _is_aborted_add(self, status):
        return "failed_change" in status and any(
            self.is_aborted(share.change_id) for share in self.shares.ended_adds(status))

    def _may_have_led_to(self, operation, status):
        return operation.start < self.told_at[status["revision"]] and (
            operation.answer["code"] in (200, 202) if operation.answer else operation.was_in_doubt)

    def was_asked(self, method, path, status):
        """Whether such a request can have led to the status."""
        return any((operation.method, operation.path) == (method, path) and self._may_have_led_to(operation, status)
                   for operation in self.operations)

    def may_cancel(self, before, status):
        """Whether a request to cancel the timed change of one status can have led to the next."""
        return self.was_asked("DELETE", f"/v1/changes/{before['next'].get('change_id')}", status) or any(
            (operation.method, operation.at) == ("DELETE", time_of(before)) and self._may_have_led_to(operation, status)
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

    def reads(self, path):
        return [call for call in self.entries["call"]
                if (call["method"], call["path"].partition("?")[0], call["code"]) == ("GET", path, 200)]

    def stamped_at(self, status):
        """The leader's own time for a revision, or None if its wall clock may have been wrong."""
        told_at = self.told_at[status["revision"]]
        is_true = "at" in status.get("changed", {}) and self.faults.clocks_were_true(told_at - 5, told_at)
        return min(told_at, unix(status["changed"]["at"])) if is_true else None

    def decided_at(self, status):
        """A watcher can be seconds behind on a large plant, so the leader's stamp is better."""
        return self.stamped_at(status) or self.told_at[status["revision"]]

    def story(self, chain_id, start, end):
        """Its status at the start, if it had one, and each later one until the end."""
        statuses = self.chains.get(chain_id, [])
        first, last = (bisect_right(statuses, self.revision_at(time), key=lambda status: status["revision"])
                       for time in (start, end))
        return statuses[max(first - 1, 0):last]

    def revision_at(self, time):
        """The newest revision that a stream or an answer had told by then."""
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
