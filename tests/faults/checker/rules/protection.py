"""Checks the seventh promise: a protected chain survives one failure, within its gap, or has said that it would not."""
from itertools import pairwise
from math import ceil, inf

from checker.faults import DROPPED_S, FAILED_S, PARTIAL, REAL_FRAME_S, SETTLING_S, begun, describe, periods_in, targets
from checker.rules import Violation
from checker.specs import is_doomed, mark, period_us
from checker.statuses import (fallbacks, in_force, is_live, lost_cycles, new_grants, parts_and_zones_of, parts_of,
                              present, spec_of)

# For so long after a fault, the sinks may still be counting its misses.
COUNTING_S = 1.5
# The far end must tell the sender of a link that fails one way.
ONE_WAY_S = 0.044


def _is_protected(status):
    return status["state"] == "running" and status["spec"].get("protection", "none") != "none"


def _ready(grants):
    return [grant for grant in grants if grant.get("phase", "active") == "active"]


def statuses_say_what_is_exposed(history):
    """A chain that says protection_missing may be running on any of its paths, a fallback too."""
    paths = history.paths
    for status in filter(_is_protected, history.events.values()):
        where = f"{status['id']} at revision {status['revision']}"
        exposed = parts_and_zones_of(status.get("exposed", {}))
        grants, its_fallbacks = in_force(status["grants"]), in_force(fallbacks(status))
        if "without" not in status and any("without" not in grant for grant in _ready(grants)):
            # What serves only some ends of a whole graph does not stand in for it.
            grants, its_fallbacks = ([one for one in some if "without" not in one] for some in (grants, its_fallbacks))
        if status.get("protection_missing"):
            vital = paths.vital_to(status["spec"], grants + its_fallbacks, its_fallbacks)
        else:
            vital = paths.vital_to(status["spec"], _ready(grants) or grants, _ready(its_fallbacks))
        if vital - exposed:
            yield Violation("protected", f"{where} needs {sorted(vital - exposed)}, and does not list that as exposed")
        elif not status.get("protection_missing"):
            if lacking := [part for part in sorted(exposed) if paths.must_survive(status["spec"], part)]:
                yield Violation("protected", f"{where} is exposed to {lacking}, and does not say protection_missing")
            if status.get("gap_us", inf) > status["spec"].get("survival_us", inf):
                yield Violation("protected", f"{where} has a longer gap than it asked for, and does not say so")


def chains_are_admitted_with_their_protection(history):
    """A put that keeps its grants, and so takes no room, may go on lacking what it lacked."""
    paths = history.paths
    for put, (revision, *_) in history.put_at.items():
        status = history.events[revision]
        spec = status["spec"] if mark(status["spec"]) == put else status["next"]["spec"]
        if is_live(status) and new_grants(history.status_at(status["id"], revision - 1), status):
            grants, its_fallbacks = (
                [one for one in some if spec_of(status, one) == spec and one.get("phase") != "draining"]
                for some in (status["grants"], fallbacks(status)))
            vital = paths.vital_to(spec, grants, its_fallbacks) if grants else []
            if lacking := [part for part in sorted(vital) if paths.must_survive(spec, part)]:
                yield Violation("protected", f"revision {revision} admits {status['id']}, exposed to {lacking}")


def _single_failures(history):
    """Each fault of one part in a plant that had settled, with the end of the last fault and the start of the next."""
    faults = history.faults.in_plant
    for index, (fault, following) in enumerate(pairwise([*faults, None])):
        since = max((other["end"] for other in faults[:index]), default=-inf)
        if len(targets(fault)) == 1 and fault["how"] not in PARTIAL and since + SETTLING_S < begun(fault):
            yield since, fault, begun(following) if following else inf


def _counts_on(history, status, part):
    """It says that it would survive the loss of the part. So do the grants of a spec that it is just leaving."""
    by_spec = {mark(spec_of(status, grant)): spec_of(status, grant) for grant in present(status)}
    if "gap_us" not in status or part in parts_of(status.get("exposed", {})):
        return False
    for its_mark, spec in by_spec.items():
        grants, its_fallbacks = ([one for one in in_force(some) if mark(spec_of(status, one)) == its_mark]
                                 for some in (status["grants"], fallbacks(status)))
        if is_doomed(spec) or spec != status["spec"] and part in history.paths.vital(grants, _ready(its_fallbacks)):
            return False
    return True


def _protected_against(history, fault):
    """The statuses, just before the fault, of the chains that use its part and say that they would survive it."""
    revision, [part] = history.revision_at(begun(fault)), targets(fault)
    for chain_id in history.chains:
        status = history.status_at(chain_id, revision)
        if status and status["state"] in ("running", "admitted") and _counts_on(history, status, part):
            if any(history.faults.hits(fault, status, grant) for grant in _ready(in_force(status["grants"]))):
                yield status


def _end_of(history, status, until, part):
    """The first status up to that time in which the chain is over, or has taken a spec that is not so protected."""
    before = status
    for later in history.story(status["id"], history.told_at.get(status["revision"], -inf), until):
        if later["revision"] > status["revision"] and (not is_live(later) or mark(later["spec"]) != mark(
                before["spec"]) and not (_counts_on(history, later, part) and _has_same_cycles(later, status))):
            return later
        before = later
    return None


def _has_same_cycles(one, other):
    return all(one["spec"].get(name) == other["spec"].get(name) for name in ("period_us", "rate_hz", "sink", "sinks"))


def one_failure_revokes_no_protected_chain(history):
    for _, fault, until in _single_failures(history):
        for status in _protected_against(history, fault):
            if (end := _end_of(history, status, until, *targets(fault))) and end["state"] == "revoked":
                yield Violation("protected", f"{status['id']} was protected at revision {status['revision']}, and is "
                                f"revoked at {end['revision']} after {describe(fault)}",
                                history.faults.stall_on([status], begun(fault), until) >= FAILED_S)


def _counted_gaps(history):
    """Each of `gaps`, with the span in which its cycles can have been lost."""
    reports = [call for call in history.reads("/v1/delivery") if not call["reply"].get("unheard_agents")]
    for since, fault, until in _single_failures(history):
        before = [call for call in reports if since + COUNTING_S < call["start"] and call["end"] < begun(fault)]
        after = [call for call in reports if fault["end"] + COUNTING_S < call["start"] and call["end"] < until]
        if not (before and after):
            continue
        first, last = ({row["id"]: row for row in call["reply"]["chains"]} for call in (before[-1], after[0]))
        for status in _protected_against(history, fault):
            story = history.story(status["id"], before[-1]["start"] - COUNTING_S, after[0]["end"])
            if (status["id"] in first.keys() & last.keys() and not any(is_doomed(one["spec"]) for one in story)
                    and not _end_of(history, status, after[0]["end"], *targets(fault))):
                old, new = (counts.get("sinks", [counts]) for counts in (first[status["id"]], last[status["id"]]))
                longest = max(history.story(status["id"], begun(fault), fault["start"] + 0.3),
                              key=lambda one: one.get("gap_us", 0))
                lost = max(lost_cycles(late) - lost_cycles(early) for early, late in zip(old, new))
                yield fault, longest, lost, (before[-1]["start"] - COUNTING_S, after[0]["end"])


def gaps(history):
    """For each chain that was protected against a single failure: the fault, its status, and the cycles it lost."""
    return (gap[:3] for gap in _counted_gaps(history))


def allowed_cycles(history, status):
    return round(status["gap_us"] / period_us(history.plant, status["spec"]))


def no_gap_is_longer_than_stated(history):
    """It holds whether or not any controller works. A stall costs its own length, in whole periods."""
    for fault, status, lost, span in _counted_gaps(history):
        period_s = period_us(history.plant, status["spec"]) / 1e6
        excess = lost - allowed_cycles(history, status) - ceil(ONE_WAY_S / period_s) * (fault["how"] == "one way")
        if excess > 0:
            story = history.story(status["id"], *span)
            if status["spec"].get("attached"):
                cost = periods_in(history.faults.stalls_on(story, *span, ("agent", "program")), REAL_FRAME_S, period_s)
            else:
                delay_s = history.faults.stall_on([status], begun(fault) - 0.2, fault["start"] + 0.3)
                cost = ceil(delay_s / period_s)
                cost += periods_in(history.faults.stalls_on(story, *span), DROPPED_S, period_s)
            yield Violation("protected", f"{status['id']} lost {lost} cycles to {describe(fault)}, and at revision "
                            f"{status['revision']} its gap_us was {status['gap_us']}", excess <= cost)


RULES = [statuses_say_what_is_exposed, chains_are_admitted_with_their_protection]
TIMED_RULES = [one_failure_revokes_no_protected_chain, no_gap_is_longer_than_stated]
