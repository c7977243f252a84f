"""What the cluster did about faults: no grant in doubt, and repairs in time."""
from itertools import pairwise
from math import inf

from checker import specs
from checker.faults import PARTIAL, begun, describe
from checker.rules import Violation
from checker.statuses import fallbacks, in_force, is_live, new_paths, parts_of

REPAIR_S = 2
# From a fault until the ledger has it: the longest patience and a commit, and the time in which loss is measured.
NOTICED_S, LOSS_NOTICED_S = 0.6, 2.5


def nothing_went_wrong(history):
    for trouble in history.entries["trouble"]:
        yield Violation("recovers", trouble["message"])


def no_grant_without_quorum(history):
    """The controllers of one cut still reach each other, and none of the rest."""
    everyone = set(range(history.begin["controllers"]))
    faults = [fault for fault in history.faults.of_controllers if fault["how"] not in PARTIAL]
    for change in history.changes:
        operation = change.operation
        if not (change.spec and change.accepted) or operation.dry_run:
            continue
        asked, side = operation.answer["to"], set(everyone)
        for fault in faults:
            if fault["start"] < operation.start and operation.answer["end"] < fault["end"]:
                members = set(fault["controllers"])
                side = side & members if fault["how"] == "cut" and asked in members else side - members
        if 2 * len(side) <= len(everyone):
            yield Violation("in doubt, never grant", f"{change} was granted by {asked}, which reached only {side}")


def plant_time_is_steady(history):
    reads = sorted((call for call in history.reads("/v1/cluster") if call["reply"].get("plant_us")
                    and call["end"] - call["start"] < 0.03
                    and history.faults.majority_works(call["start"] - 1.5, call["end"])), key=lambda call: call["end"])
    for first, second in pairwise(reads):
        history.cases["readings of plant time"] += 1
        step = (second["reply"]["plant_us"] - first["reply"]["plant_us"]) / 1e6 - (second["end"] - first["end"])
        if abs(step) >= 0.08:
            yield Violation("in doubt, never grant", f"plant time moved by {step:.3f} s at {second['end']:.2f}")


def _lasting_faults(history, is_meant=lambda how: how not in PARTIAL):
    """The faults of nodes and links that lasted two seconds, in all of which a majority of controllers worked.

    One that came while the majority was away counts from its return.
    """
    for fault in history.faults.in_plant:
        returns = [(until, max(until, fault["start"])) for _, until in history.faults.no_majority
                   if until > begun(fault)]
        for earliest, start in [(begun(fault), fault["start"]), *returns]:
            if (parts_of(fault) and is_meant(fault["how"]) and fault["end"] - start > REPAIR_S
                    and history.faults.majority_works(earliest, start + REPAIR_S)):
                yield {**fault, "begun": earliest, "start": start}
                break


def _first_hit(history, chain_id, fault):
    """Its first status with no way round the fault. It may have been granted before anyone could know of that."""
    return next((status for status in history.story(chain_id, begun(fault), begun(fault) + REPAIR_S)
                 if is_live(status) and history.paths.is_cut(status, parts_of(fault))), None)


def _majority_changes(history, fault):
    """No one majority of the controllers is spared throughout its two seconds."""
    hit = {index for other in history.faults.of_controllers for index in other["controllers"]
           if other["start"] < fault["start"] + REPAIR_S and fault["start"] < other["end"]}
    return 2 * len(hit) > history.begin["controllers"]


def _repairs(history, changing_majority_only=False):
    """For each chain that a lasting fault hit: its statuses until it ran again or was over, and how long that took."""
    for fault in _lasting_faults(history):
        if changing_majority_only and not _majority_changes(history, fault):
            continue
        for chain_id in history.chains:
            status, stranded = _first_hit(history, chain_id, fault), []
            while status and history.paths.is_stranded(status, parts_of(fault)):
                stranded.append(status)
                status = history.next_status(chain_id, status["revision"])
            if stranded:
                back = min(history.told_at[status["revision"]] if status else inf, fault["end"])
                yield fault, stranded, back - begun(fault) - max(specs.startup_s(one["spec"]) for one in stranded)


def repair_times(history, changing_majority_only=False):
    return [seconds for _, _, seconds in _repairs(history, changing_majority_only)]


def repairs_take_two_seconds(history):
    for fault, stranded, seconds in _repairs(history):
        if seconds > REPAIR_S:
            delay_s = history.faults.delay_of(stranded, begun(fault), begun(fault) + seconds)
            yield Violation("two seconds", f"{stranded[0]['id']} was neither running nor revoked for {seconds:.2f} s "
                            f"after {describe(fault)}, from revision {stranded[0]['revision']}",
                            delay_s > seconds - REPAIR_S)


def failed_parts_get_no_grant(history):
    """Without the leader's own time for a grant, a stream has the two seconds to tell of it."""
    for fault in _lasting_faults(history, lambda how: how not in PARTIAL or how == "bad link"):
        history.cases["failed parts and bad links watched"] += 1
        for before, status in history.transitions():
            if not fault["start"] < history.told_at[status["revision"]] < fault["end"]:
                continue
            allowed = LOSS_NOTICED_S if fault["how"] == "bad link" else NOTICED_S
            allowed = allowed if history.stamped_at(status) else max(allowed, REPAIR_S)
            when = history.decided_at(status)
            if when > fault["start"] + allowed and any(
                    history.paths.touches(grant, parts_of(fault)) for grant in new_paths(before, status)):
                delay_s = history.faults.delay_of([status], fault["start"], when)
                yield Violation("in doubt, never grant", f"revision {status['revision']} grants a part "
                                f"{when - fault['start']:.2f} s after {describe(fault)}",
                                delay_s > when - fault["start"] - allowed)


def _running_long_after(history, fault):
    """The statuses that still name one of its parts."""
    parts = set(parts_of(fault))
    return [status for chain_id in history.chains
            for status in history.story(chain_id, fault["start"] + REPAIR_S, fault["end"])
            if status["state"] == "running"
            and any(history.paths.touches(grant, parts) for grant in status["grants"] + fallbacks(status))]


def _was_put_off(history, status, fault):
    """Whether a stall can have put off the chain's next status for so long."""
    later = history.next_status(status["id"], status["revision"])
    until = history.told_at[later["revision"]] if later else inf
    return history.faults.delay_of([status], fault["start"], until) > until - fault["start"] - REPAIR_S


def no_chain_returns_to_a_failed_path(history):
    """A repair in time is worth nothing if it is undone while the fault lasts."""
    for fault in _lasting_faults(history):
        for status in _running_long_after(history, fault):
            if history.paths.is_stranded(status, parts_of(fault)):
                yield Violation("two seconds", f"{status['id']} is running at revision {status['revision']} with no "
                                f"way around, long after {describe(fault)}",
                                _was_put_off(history, status, fault))


def no_status_counts_on_a_failed_part(history):
    """A grant or a fallback that needs a dead part protects against nothing, and the status must show that."""
    paths = history.paths
    for fault in _lasting_faults(history):
        for status in _running_long_after(history, fault):
            grants, its_fallbacks = ([one for one in in_force(some) if not paths.touches(one, parts_of(fault))]
                                     for some in (status["grants"], fallbacks(status)))
            is_on_a_fallback = all(grant.get("phase") in ("installing", "draining") for grant in grants)
            if is_on_a_fallback and not its_fallbacks and "without" in status:
                # What is left of the old grant still carries the graph.
                grants = [one for one in in_force(status["grants"]) if one.get("phase", "active") == "active"]
                its_fallbacks = in_force(fallbacks(status))
            if "exposed" in status and (working := grants + its_fallbacks * is_on_a_fallback):
                if hidden := paths.vital(working, its_fallbacks) - {*parts_of(status["exposed"]), *parts_of(fault)}:
                    yield Violation("protected", f"{status['id']} at revision {status['revision']} does not list "
                                    f"{sorted(hidden)} as exposed, long after {describe(fault)}",
                                    _was_put_off(history, status, fault))


RULES = [nothing_went_wrong, no_grant_without_quorum]
TIMED_RULES = [plant_time_is_steady, repairs_take_two_seconds, no_chain_returns_to_a_failed_path,
               failed_parts_get_no_grant, no_status_counts_on_a_failed_part]
