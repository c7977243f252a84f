"""Checks changes that are set for a time: each is asked for, stays until its time or a request, and is made with the
rest of its changeover."""
from collections import defaultdict
from datetime import datetime

from history import Violation, is_switch, mark, time_of

# Plant time is not the wall clock, and the instant is rounded.
EARLY_S = 1


def _wall_s(text):
    return datetime.fromisoformat(text).timestamp()


def _asked(history, status):
    """The changes of this chain that may have taken effect by its revision."""
    told_at = history.told_at[status["revision"]]
    return [change for change in history.changes
            if change.id == status["id"] and change.may_take_effect() and change.operation.start < told_at]


def _gist(status):
    following = (status or {}).get("next")
    return following and (time_of(status), following.get("spec") and mark(following["spec"]))


def timed_changes_have_a_cause(history):
    for before, status in history.transitions():
        if _gist(status) and _gist(status) != _gist(before):
            if not any((change.operation.at, change.spec and mark(change.spec)) == _gist(status)
                       for change in _asked(history, status)):
                yield Violation("nothing refused takes effect",
                                f"nobody set the change of {status['id']} at revision {status['revision']}")


def timed_changes_stay(history):
    """One ends by its switch, by a request that cancels its time, or by a retire."""
    for before, status in history.transitions():
        if not _gist(before) or _gist(status) == _gist(before) or is_switch(before, status):
            continue
        if _gist(status):
            has_cause = time_of(status) == time_of(before)
        elif history.may_cancel(before, status):
            has_cause = True
        else:
            has_cause = status["state"] == "retired"
        if not has_cause:
            yield Violation("admitted is saved",
                            f"revision {status['revision']} drops a timed change of {status['id']}")


def _may_be_retired_at_once(history, before, status):
    def fits(change):
        return not change.accepted or change.accepted[0]["revision"] > before["revision"]

    return status["state"] == "retired" and any(
        not change.spec and not change.operation.at and fits(change) for change in _asked(history, status))


def _switches(history):
    by_time = defaultdict(list)
    for before, status in history.transitions():
        if is_switch(before, status) and not _may_be_retired_at_once(history, before, status):
            by_time[time_of(before)].append((before, status))
    return by_time


def a_changeover_switches_as_one(history):
    for at, switches in _switches(history).items():
        first, last = switches[0][1]["revision"], switches[-1][1]["revision"]
        left = [name for name in history.chains if time_of(history.status_at(name, last)) == at]
        if left or last - first >= len(switches) or len({before["next"]["at_us"] for before, _ in switches}) > 1:
            yield Violation("atomic", f"the changeover that switched at revision {first} did not do so as one")


def no_switch_is_early(history):
    for at, switches in _switches(history).items():
        status = switches[0][1]
        if _wall_s(status["changed"]["at"]) < at - EARLY_S:
            yield Violation("atomic", f"{status['id']} switched before its time, at revision {status['revision']}")


CHECKS = [timed_changes_have_a_cause, timed_changes_stay, a_changeover_switches_as_one]
# This assumes that no wall clock has jumped.
TIMED_CHECKS = [no_switch_is_early]
