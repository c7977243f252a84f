"""Checks changes that are set for a time: each is asked for, stays until its time or a request, and is made with the
rest of its changeover."""
from collections import defaultdict

from checker import specs
from checker.faults import begun, targets
from checker.rules import Violation
from checker.specs import mark
from checker.statuses import fallbacks, is_switch, spec_of, time_of

# Plant time is not the wall clock, and the instant is rounded.
EARLY_S = 0.08
# A change has this long to get ready, and the ledger has that long to follow a switch.
READY_S, FOLLOW_S = 1.2, 2
# One that is not armed this long before its time is aborted.
ARMED_S = 1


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


def _was_too_late(history, status):
    """Its timed change was aborted since it was not armed a second before its time."""
    return history.outcomes.get(status["next"].get("change_id"), {}).get("reason") == "too_late"


def timed_changes_stay(history):
    """One ends by its switch, by a request that cancels it, by a retire, or by not being armed in time."""
    for before, status in history.transitions():
        if not _gist(before) or _gist(status) == _gist(before) or is_switch(before, status):
            continue
        if _gist(status):
            has_cause = time_of(status) == time_of(before)
        elif history.may_cancel(before, status) or _was_too_late(history, before):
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


def _set_changes(history):
    """Each accepted one whose time was read from a true clock, with its statuses from then until it had ended."""
    for change in history.changes:
        operation = change.operation
        if (operation.at and change.accepted and "next" in change.accepted[0] and not operation.dry_run
                and history.faults.clocks_were_true(operation.start, operation.answer["end"])):
            story = [change.accepted[0]]
            while time_of(story[-1]) == operation.at and (
                    later := history.next_status(change.id, story[-1]["revision"])):
                story.append(later)
            yield change, story


def _longest_calm_s(history, statuses, start, end):
    """In which all controllers worked, and reached the agents on the paths of these statuses."""
    faults, longest_s = history.faults, 0
    upsets = [fault for fault in faults.during(start, end) if fault["controllers"]]
    for fault in sorted(upsets + faults.deaf_on(statuses, start, end), key=begun):
        longest_s, start = max(longest_s, begun(fault) - start), max(start, faults.settled_at(fault["end"]))
    return max(longest_s, end - start)


def _may_have_lost_its_place(history, change, start, end):
    """A new spec gets only free room after a fault on its paths, so it may not get ready however long that is over."""
    statuses = history.story(change.id, start, end)
    parts = set().union(*(history.paths.parts(grant) for status in statuses
                          for grant in status["grants"] + fallbacks(status) if spec_of(status, grant) == change.spec))
    return any(not parts.isdisjoint(targets(fault) + fault.get("faint_links", []))
               for fault in history.faults.during(start, end))


def _judge_lateness(history, change, story):
    due, asked, changes = change.operation.at, change.operation.answer["end"], change.operation.changes
    if story[-1]["state"] != "retired" and history.decided_at(story[-1]) < due - ARMED_S - EARLY_S:
        yield Violation("timed", f"{change} was given up too early, at revision {story[-1]['revision']}")
    statuses = [status for one in changes for status in history.story(one.id, asked, due)]
    spare_s = _longest_calm_s(history, statuses, asked, due - ARMED_S) - READY_S - max(
        (specs.startup_s(one.spec) for one in changes if one.spec), default=0)
    if spare_s > 0 and history.faults.clocks_were_true(asked, due) and not any(
            _may_have_lost_its_place(history, one, asked, due - ARMED_S) for one in changes):
        yield Violation("timed", f"{change} was never armed, though no fault was in its way",
                        history.faults.delay_of(statuses, asked, due) > spare_s)


def timed_changes_are_made_on_time(history):
    faults, last_told = history.faults, max(history.told_at.values(), default=0)
    for change, story in _set_changes(history):
        due, asked, end = change.operation.at, change.operation.answer["end"], story[-1]
        if time_of(end) == due:
            if faults.settled_at(due) < last_told:
                yield Violation("timed", f"{change} was never made")
            continue
        if _was_too_late(history, story[-2]):
            yield from _judge_lateness(history, change, story)
            continue
        if not is_switch(*story[-2:]) or _may_be_retired_at_once(history, *story[-2:]):
            continue
        history.cases["timed changes made"] += 1
        early_s, late_s = due - history.decided_at(end), history.told_at[end["revision"]] - due
        if early_s > EARLY_S:
            yield Violation("timed", f"{change} was made {early_s:.2f} s early, at revision {end['revision']}")
        if late_s > FOLLOW_S and faults.majority_works(due - 1.5, due + late_s):
            yield Violation("timed", f"{change} was in the ledger {late_s:.2f} s late, at revision {end['revision']}",
                            faults.delay_of(story, due, due + late_s) > late_s - FOLLOW_S)
        spare_s = change.spec and due - asked - READY_S - specs.startup_s(change.spec)
        if change.spec and spare_s > 0 and not faults.during(asked, due) and not any(
                status["next"]["ready"] for status in story[:-1]):
            yield Violation("timed", f"{change} was never ready, on a healthy plant",
                            faults.delay_of(story, asked, due) > spare_s)


RULES = [timed_changes_have_a_cause, timed_changes_stay, a_changeover_switches_as_one]
TIMED_RULES = [timed_changes_are_made_on_time]
