"""Checks the seventh promise: a protected chain survives one failure, within its gap, or has said that it would not."""
from itertools import pairwise
from math import inf

from history import (Violation, begun, fallbacks, in_force, is_live, lost_cycles, mark, new_grants, parts_of, period_us,
                     spec_of)
from topology import Paths

# For so long after a fault has ended, the controllers may still be acting on it.
SETTLING_S = 2.5
# For so long after it, the sinks may still be counting its misses.
COUNTING_S = 1.5


def _is_protected(status):
    return status["state"] == "running" and status["spec"].get("protection", "none") != "none"


def _ready(grants):
    return [grant for grant in grants if grant.get("phase", "active") == "active"]


def statuses_say_what_is_exposed(history):
    """A chain that says protection_missing may be running on any of its paths, a fallback too."""
    paths = Paths(history.plant)
    for status in filter(_is_protected, history.events.values()):
        where, exposed = f"{status['id']} at revision {status['revision']}", set(parts_of(status.get("exposed", {})))
        grants, its_fallbacks = in_force(status["grants"]), in_force(fallbacks(status))
        if status.get("protection_missing"):
            vital = paths.vital(grants + its_fallbacks, its_fallbacks)
        else:
            vital = paths.vital(_ready(grants) or grants, _ready(its_fallbacks))
        if vital - exposed:
            yield Violation("protected", f"{where} needs {sorted(vital - exposed)}, and does not list that as exposed")
        elif not status.get("protection_missing"):
            if lacking := [part for part in sorted(exposed) if paths.must_survive(status["spec"], part)]:
                yield Violation("protected", f"{where} is exposed to {lacking}, and does not say protection_missing")
            if status.get("gap_us", inf) > status["spec"].get("survival_us", inf):
                yield Violation("protected", f"{where} has a longer gap than it asked for, and does not say so")


def chains_are_admitted_with_their_protection(history):
    """A put that keeps its grants, and so takes no room, may go on lacking what it lacked."""
    paths = Paths(history.plant)
    for put, (revision, *_) in history.put_at.items():
        status = history.events[revision]
        spec = status["spec"] if mark(status["spec"]) == put else status["next"]["spec"]
        if is_live(status) and new_grants(history.status_at(status["id"], revision - 1), status):
            grants, its_fallbacks = (
                [one for one in some if spec_of(status, one) == spec and one.get("phase") != "draining"]
                for some in (status["grants"], fallbacks(status)))
            vital = paths.vital(grants, its_fallbacks) if grants else []
            if lacking := [part for part in sorted(vital) if paths.must_survive(spec, part)]:
                yield Violation("protected", f"revision {revision} admits {status['id']}, exposed to {lacking}")


def _single_failures(history):
    """Each fault of one part in a plant that had settled, with the end of the last fault and the start of the next."""
    faults = sorted(history.plant_faults(), key=begun)
    for index, (fault, following) in enumerate(pairwise([*faults, None])):
        since = max((other["end"] for other in faults[:index]), default=-inf)
        if len(parts_of(fault)) == 1 and since + SETTLING_S < begun(fault):
            yield since, fault, begun(following) if following else inf


def _protected_against(history, fault):
    """The statuses, just before the fault, of the chains that use its part and say that they would survive it."""
    paths, revision, [part] = Paths(history.plant), history.revision_at(begun(fault)), parts_of(fault)
    for chain_id in history.chains:
        status = history.status_at(chain_id, revision)
        if status and _is_protected(status) and part not in parts_of(status.get("exposed", {})):
            if any(paths.touches(grant, [part]) for grant in in_force(status["grants"])):
                yield status


def _end_of(history, status, until):
    """The first status up to that time in which the chain is over or has another spec."""
    for later in history.chains[status["id"]]:
        if later["revision"] <= status["revision"] or history.told_at[later["revision"]] >= until:
            continue
        if not is_live(later) or mark(later["spec"]) != mark(status["spec"]):
            return later
    return None


def one_failure_revokes_no_protected_chain(history):
    for _, fault, until in _single_failures(history):
        for status in _protected_against(history, fault):
            if (end := _end_of(history, status, until)) and end["state"] == "revoked":
                yield Violation("protected", f"{status['id']} was protected against {parts_of(fault)} at revision "
                                f"{status['revision']}, and is revoked at {end['revision']}")


def gaps(history):
    """For each chain that was protected against a single failure: the fault, its status, and the cycles it lost."""
    reports = [call for call in history.deliveries() if not call["reply"].get("unheard_agents")]
    for since, fault, until in _single_failures(history):
        before = [call for call in reports if since + COUNTING_S < call["start"] and call["end"] < begun(fault)]
        after = [call for call in reports if fault["end"] + COUNTING_S < call["start"] and call["end"] < until]
        if not (before and after):
            continue
        first, last = ({row["id"]: row for row in call["reply"]["chains"]} for call in (before[-1], after[0]))
        for status in _protected_against(history, fault):
            if status["id"] in first.keys() & last.keys() and not _end_of(history, status, after[0]["end"]):
                yield fault, status, lost_cycles(last[status["id"]]) - lost_cycles(first[status["id"]])


def allowed_cycles(history, status):
    return round(status["gap_us"] / period_us(history.plant, status["spec"]))


def no_gap_is_longer_than_stated(history):
    """It holds whether or not any controller works."""
    for fault, status, lost in gaps(history):
        if lost > allowed_cycles(history, status):
            yield Violation("protected", f"{status['id']} lost {lost} cycles to the {fault['how']} of {parts_of(fault)}"
                            f", and at revision {status['revision']} its gap_us was {status['gap_us']}")


CHECKS = [statuses_say_what_is_exposed, chains_are_admitted_with_their_protection]
TIMED_CHECKS = [one_failure_revokes_no_protected_chain, no_gap_is_longer_than_stated]
