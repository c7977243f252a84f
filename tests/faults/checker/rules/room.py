"""Who gets the room, after a failure and when some is free again.

Only a twin shows that a chain could have had a place: any grant for the one would carry the other.
"""
from itertools import groupby

from checker.faults import PARTIAL, begun, describe
from checker.rules import Violation
from checker.specs import readmits
from checker.statuses import is_live, new_paths, parts_of, present, spec_of

PROBE = "-probe"  # ends the id in a dry run of a waiting chain's spec


def _fits_grants_of(one, other):
    same = ("source", "sources", "sink", "sinks", "stages", "period_us", "rate_hz", "release_us", "attached")
    return (all(one.get(name) == other.get(name) for name in same) and one.get("bytes", 0) <= other.get("bytes", 0)
            and one["deadline_us"] >= other["deadline_us"])


def _priority(spec):
    return spec.get("priority", 5)


def _closed_parts(history, at):
    return {node for first, ended in history.maintenance() for node in first.body["nodes"]
            if first.start < at and (not ended or at < ended.answer["end"] + 2.5)}


def _report_of(history, story, fault):
    """The status that first told of the fault. An alarm about another part that was taken back does not count."""
    alarms = [next(run) for state, run in groupby(story, lambda status: status["state"]) if state == "displaced"]
    return next((one for one in alarms
                 if not history.paths.with_ends(one.get("link", one.get("node"))).isdisjoint(parts_of(fault))),
                alarms[-1])


def _thieves(history, lost, faults):
    """Those that took a twin's grant after the failure as a newcomer or a lower priority, and still have it."""
    at = history.told_at[lost["revision"]]
    reported = _report_of(history, history.story(lost["id"], begun(faults[0]), at), faults[0])
    useless = _closed_parts(history, at).union(*map(parts_of, faults))
    for revision in range(history.revision_at(begun(faults[0])) + 1, lost["revision"]):
        if not (status := history.events.get(revision)) or status["id"] == lost["id"]:
            continue
        if not any(_fits_grants_of(lost["spec"], spec_of(status, grant)) for grant in status["grants"]):
            continue
        before, then = history.status_at(status["id"], revision - 1), history.status_at(status["id"], lost["revision"])
        is_newcomer = revision > reported["revision"] and (status["changed"]["by"] != "cluster" or not is_live(before))
        # A revoked chain keeps the room that was reserved for its timed put.
        held = history.status_at(status["id"], reported["revision"])
        reserved = [grant["hops"] for grant in held["grants"] if grant.get("upcoming")] if held else []
        for grant in new_paths(before, status):
            spec = spec_of(status, grant)
            is_lower = status["state"] == "displaced" and _priority(spec) < _priority(lost["spec"])
            if grant["hops"] in reserved:
                continue
            if ((is_newcomer or is_lower) and _fits_grants_of(lost["spec"], spec) and not grant.get("without")
                    and any(one["hops"] == grant["hops"] and one.get("phase") != "draining" for one in then["grants"])
                    and not history.paths.touches(grant, useless)):
                yield f"{'the newcomer' if is_newcomer else 'the lower'} {status['id']} at revision {revision}"


def room_goes_to_the_right_chain(history):
    for before, lost in history.transitions():
        if before and (before["state"], lost["state"]) == ("displaced", "revoked"):
            at = history.told_at[lost["revision"]]
            faults = [fault for fault in history.faults.touching(lost["id"], at, at)
                      if fault["how"] not in PARTIAL and parts_of(fault) and at < fault["end"]]
            history.cases["revocations searched for a thief"] += bool(faults)
            if faults and (thieves := list(_thieves(history, lost, faults))):
                yield Violation("room", f"{lost['id']} was revoked at revision {lost['revision']} after "
                                f"{describe(faults[0])}, and its room went to {thieves}")


def waits_for_room(status):
    lacks = status.get("protection_missing") or status.get("standby_missing") or status.get("without")
    return "next" not in status and bool(readmits(status["spec"]) if status["state"] == "revoked" else lacks)


def waiting_chains_get_free_room(history):
    for change in history.changes:
        if change.id.endswith(PROBE) and (answer := change.operation.answer):
            history.cases["waiting chains probed"] += 1
            story = history.story(change.id.removesuffix(PROBE), change.operation.start, answer["end"] + 1)
            if change.accepted and all(map(waits_for_room, story)):
                yield Violation("room", f"{story[0]['id']} is {story[0]['state']} and has waited for room since "
                                f"revision {story[0]['revision']}, but a copy of it would be admitted")


def readmission_goes_by_priority(history):
    waiting = {}
    for status in history.events.values():
        spec, was_waiting = status["spec"], waiting.pop(status["id"], None)
        if status["state"] == "revoked" and waits_for_room(status):
            waiting[status["id"]] = spec
        elif was_waiting == spec and present(status) and "without" not in status:
            history.cases["chains back by themselves"] += 1
            if passed := [name for name, other in waiting.items() if _fits_grants_of(other, spec)
                          and _priority(other) > _priority(spec) and not other.keys() & {"protection", "standby"}]:
                yield Violation("room", f"{status['id']} came back at revision {status['revision']}, before {passed}")


RULES = [readmission_goes_by_priority]
TIMED_RULES = [room_goes_to_the_right_chain, waiting_chains_get_free_room]
