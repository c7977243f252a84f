"""Checks that need only the event streams: one order, no gap, told revocations, no overbooking, usable grants."""
from bisect import bisect_right
from math import floor

from checker.books import Books, limits_of
from checker.rules import Violation
from checker.statuses import covered, fallbacks, in_force, is_live, is_switch, new_paths, spec_of
from checker.walk import Walk

STATES = ("admitted", "running", "displaced", "revoked", "retired")


def streams_agree(history):
    position = {watch["stream"]: watch["after"] for watch in history.entries["watch"]}
    for event in history.entries["event"]:
        stream, line = event["stream"], event["line"]
        before = position[stream]
        position[stream] = revision = line.get("revision", before)
        if revision != before + ("id" in line):
            yield Violation("no gap", f"stream {stream} went from revision {before} to {revision}")
        if "id" in line and line != history.events[revision]:
            yield Violation("one order", f"stream {stream} tells another revision {revision} than an earlier one")
    untold = [revision for revision in range(history.first + 1, history.last) if revision not in history.events]
    if untold:
        yield Violation("no gap", f"no stream told {len(untold)} revisions, from {untold[0]} on")


def _reserves_too_much(history, status):
    """The revoked spec keeps only grants that drain. A new spec in an open change keeps its own."""
    share = history.shares.shown_at.get(status["revision"])
    return any(grant["phase"] != "draining" and not (share and spec_of(status, grant) == share.spec != share.old_spec)
               for grant in in_force(status.get("reserved", [])))


def statuses_are_whole(history):
    for before, status in history.transitions():
        state, where = status["state"], f"{status['id']} at revision {status['revision']}"
        if state not in STATES:
            yield Violation("well formed", f"{where} has the state {state}")
        if state in ("displaced", "revoked") and not (status.get("reason") and status.get("message")):
            yield Violation("revocations are told", f"{where} is {state} without a reason and a message")
        if state == "revoked" and (status["grants"] or fallbacks(status)):
            yield Violation("revocations are told", f"{where} is revoked, yet holds budget")
        if _reserves_too_much(history, status):
            yield Violation("revocations are told", f"{where} is revoked, yet reserves room for the revoked spec")
        # A further revision may add the numbers to a revocation's message, and an abort may go back to a revoked spec.
        if state == "revoked" and not is_live(before) and not history.shares.goes_back(before, status) and not (
                before and (before["state"], before["spec"]) == (state, status["spec"])):
            yield Violation("one order", f"{where} is revoked, but was not live")
        if state in ("admitted", "running") and all("spec" in grant for grant in status["grants"]):
            yield Violation("admitted is saved", f"{where} is {state} without a grant for its spec")


def _plants_over_time(history):
    """One client changes the plant. Between its request and the answer, the old or the new plant may be in force."""
    plant, answered = history.plant, history.first - 1
    yield answered + 0.5, [plant]
    for change in history.accepted("/v1/plant"):
        # The streams may be behind the last answer.
        yield max(history.revision_at(change.start), answered) + 0.5, [plant, change.body]
        plant, answered = change.body, change.answer["reply"]["revision"]
        yield answered + 0.5, [plant]


def nothing_is_overbooked(history):
    steps = [(history.first, status, None) for status in history.begin["ledger"]["chains"]]
    steps += [(revision, status, None) for revision, status in history.events.items()]
    steps += [(revision, None, plants) for revision, plants in _plants_over_time(history)]
    books = Books(history.plant)
    for revision, status, plants in sorted(steps, key=lambda step: step[0]):
        if plants:
            each = list(map(limits_of, plants))
            limits = {resource: max(one[resource] for one in each) for resource in each[0]}
        for place in books.enter(status) if status else books.places():
            resource, slot = place
            if books.held(place) > limits[resource]:
                yield Violation("no overbooking", f"revision {floor(revision)} has {books.held(place)} in slot "
                                f"{slot} of {resource}, which holds {limits[resource]}")
                break


def ledgers_are_proven(history):
    """The proofs are left to `verify`, which the recorder ran."""
    for audit in history.entries["audit"]:
        history.cases["ledgers verified"] += 1
        if audit["faults"]:
            yield Violation("on time", f"the ledger of revision {audit['revision']} fails verify: {audit['faults']}")


def _may_keep(history, status):
    """A graph that loses an end, or takes one back, may stay on the closed parts that it has."""
    grants = status["grants"] + fallbacks(status) if status else []
    is_mended = status and any("without" in one for one in [status, *grants])
    return set().union(*map(history.paths.parts, grants)) if is_mended else set()


def cordoned_nodes_get_no_grant(history):
    for begun, ended in history.maintenance():
        since = begun.answer["reply"]["revision"]
        for revision in range(since + 1, history.last + 1):
            if revision not in history.events or ended and history.told_at[revision] > ended.start:
                break
            status = history.events[revision]
            before = history.status_at(status["id"], revision - 1)
            for grant in new_paths(before, status):
                if (history.paths.parts(grant) - _may_keep(history, before)) & set(begun.body["nodes"]):
                    yield Violation("maintenance", f"revision {revision} grants a node that {begun} had cordoned")


def grants_can_deliver(history):
    """Which slots are held whole depends on a link's speed, so a grant is tried on each plant that may be in force."""
    eras = sorted(((since, list(map(Walk, plants))) for since, plants in _plants_over_time(history)),
                  key=lambda era: era[0])
    for revision, status in history.events.items():
        _, walks = eras[bisect_right(eras, revision, key=lambda era: era[0]) - 1]
        for grant in status["grants"] + fallbacks(status):
            wait_us = 0 if "spec" in grant else status.get("wait_us", 0)
            if all(faults := [walk.fault(spec_of(status, grant), grant, wait_us) for walk in walks]):
                yield Violation("on time", f"a grant of {status['id']} at revision {revision} {faults[0]}")


def fallbacks_avoid_what_they_cover(history):
    for revision, status in history.events.items():
        for fallback in fallbacks(status):
            if history.paths.touches(fallback, covered(fallback)):
                yield Violation("protected", f"a fallback of {status['id']} at revision {revision} uses what it covers")
            if all(grant["release_us"] != fallback["release_us"] for grant in status["grants"]):
                yield Violation("protected", f"a fallback at revision {revision} has the phase of no grant")


def every_frame_has_an_instance(history):
    for revision, status in history.events.items():
        spec, listed = status["spec"], [grant.get("id") for grant in status["grants"] if "spec" not in grant]
        if "rate_hz" in spec and any(listed.count(one) * 1e6 < spec["rate_hz"] * spec["period_us"] for one in listed):
            yield Violation("on time", f"a grant of {status['id']} at revision {revision} has too few instances")


def _is_an_edit(before, after):
    """Whatever proves the first spec proves the second."""
    def rest(spec):
        return {name: value for name, value in spec.items() if name not in ("priority", "labels", "deadline_us")}

    return rest(before) == rest(after) and before["deadline_us"] <= after["deadline_us"]


def edits(history):
    """The status before and after each edit of a chain that was running, with nothing on its way or missing."""
    for before, status in history.transitions():
        if (before and before["state"] == "running" and is_live(status) and before["spec"] != status["spec"]
                and _is_an_edit(before["spec"], status["spec"]) and not is_switch(before, status)
                and all(grant.get("phase", "active") == "active" for grant in before["grants"] + fallbacks(before))
                and not (before.get("protection_missing") or before.get("standby_missing"))):
            yield before, status


def edits_keep_their_grants(history):
    for before, status in edits(history):
        if status["state"] != "running" or new_paths(before, status) or new_paths(status, before):
            yield Violation("edits keep grants", f"an edit moved {status['id']} at revision {status['revision']}")


RULES = [streams_agree, statuses_are_whole, nothing_is_overbooked, ledgers_are_proven, cordoned_nodes_get_no_grant,
         grants_can_deliver, fallbacks_avoid_what_they_cover, every_frame_has_an_instance, edits_keep_their_grants]
TIMED_RULES = []
