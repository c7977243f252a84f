"""Checks what the cluster did about faults: nothing without a quorum, repairs in time, and no harm to the healthy."""
from bisect import bisect_right
from collections import Counter, defaultdict
from itertools import pairwise
from math import inf

from history import (Violation, begun, fallbacks, in_force, is_live, lost_cycles, mark, new_grants, new_paths,
                     parts_of, period_us, spec_of)
from topology import Paths

REPAIR_S = 2
# The work that a fault or a drain began can end this long after it, since the controllers may be away meanwhile.
AFTERMATH_S = 15
# The last delivery report may trail the sinks by this much.
REPORT_LAG_S = 3
# Plant time and the recorder's clock may come from different machines.
CLOCK_DRIFT = 1e-4
# Under these a controller or a node may work or not, so they excuse a repair and demand none.
PARTIAL = ("partial cut", "slow disk", "lossy")


def _controller_faults(history):
    return [fault for fault in history.entries["fault"] if fault["controllers"]]


def nothing_went_wrong(history):
    for trouble in history.entries["trouble"]:
        yield Violation("recovers", trouble["message"])


def no_grant_without_quorum(history):
    """The controllers of one cut still reach each other, and none of the rest."""
    everyone = set(range(history.begin["controllers"]))
    faults = [fault for fault in _controller_faults(history) if fault["how"] not in PARTIAL]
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


def _outages(history):
    """When each controller did not work: from a fault until it has answered a read again."""
    reads = defaultdict(list)
    for call in sorted(history.entries["call"], key=lambda call: call["start"]):
        if call["method"] == "GET" and call["path"].startswith("/v1/chains/") and call["code"] in (200, 404):
            reads[call["to"]].append(call)
    for fault in _controller_faults(history):
        for index in fault["controllers"]:
            first = bisect_right(reads[index], fault["end"], key=lambda call: call["start"])
            yield index, begun(fault), reads[index][first]["end"] if first < len(reads[index]) else inf


def _lasting_faults(history):
    """The faults in the plant that lasted two seconds, in all of which a majority of controllers worked.

    One that came while the majority was away counts from its return.
    """
    outages = list(_outages(history))

    def majority_works(earliest, start):
        """It need not be the same one throughout. The most are down at a moment when one has just gone down."""
        during = [(index, since, until) for index, since, until in outages
                  if since < start + REPAIR_S and earliest < until]
        down = ({index for index, since, until in during if since <= moment <= until} for _, moment, _ in during)
        return 2 * max(map(len, down), default=0) < history.begin["controllers"]

    for fault in history.plant_faults():
        returns = sorted((until, max(until, fault["start"])) for _, _, until in outages if until > begun(fault))
        for earliest, start in [(begun(fault), fault["start"]), *returns]:
            if fault["how"] not in PARTIAL and fault["end"] - start > REPAIR_S and majority_works(earliest, start):
                yield {**fault, "begun": earliest, "start": start}
                break


def _first_hit(history, paths, chain_id, fault):
    """Its first status with no way round the fault. It may have been granted before anyone could know of that."""
    revision = history.revision_at(begun(fault))
    status = history.status_at(chain_id, revision) or history.next_status(chain_id, revision)
    while status and history.told_at.get(status["revision"], 0) < begun(fault) + REPAIR_S:
        if is_live(status) and paths.is_cut(status, parts_of(fault)):
            return status
        status = history.next_status(chain_id, status["revision"])
    return None


def _majority_changes(history, fault):
    """No one majority of the controllers is spared throughout its two seconds."""
    hit = {index for other in _controller_faults(history) for index in other["controllers"]
           if other["start"] < fault["start"] + REPAIR_S and fault["start"] < other["end"]}
    return 2 * len(hit) > history.begin["controllers"]


def repair_times(history, changing_majority_only=False):
    """For each chain that a lasting fault hit: its name, and how long it took until it ran again or was over."""
    paths = Paths(history.plant)
    for fault in _lasting_faults(history):
        if changing_majority_only and not _majority_changes(history, fault):
            continue
        start, parts = begun(fault), parts_of(fault)
        revision = history.revision_at(start)
        for chain_id in history.chains:
            if not (status := _first_hit(history, paths, chain_id, fault)):
                continue
            while status and paths.is_stranded(status, parts):
                status = history.next_status(chain_id, status["revision"])
            back = min(history.told_at[status["revision"]] if status else inf, fault["end"])
            yield f"{chain_id}, after the {fault['how']} of {parts} at revision {revision},", back - start


def failed_parts_get_no_grant(history):
    paths = Paths(history.plant)
    for fault in _lasting_faults(history):
        for before, status in history.transitions():
            if fault["start"] + REPAIR_S < history.told_at[status["revision"]] < fault["end"]:
                if any(paths.touches(grant, parts_of(fault)) for grant in new_paths(before, status)):
                    yield Violation("in doubt, never grant",
                                    f"revision {status['revision']} grants {parts_of(fault)}, long after its failure")


def _running_long_after(history, fault):
    revisions = range(history.revision_at(fault["start"] + REPAIR_S), history.revision_at(fault["end"]) + 1)
    statuses = [history.status_at(chain_id, revisions[0]) for chain_id in history.chains]
    statuses += [history.events.get(revision) for revision in revisions[1:]]
    return [status for status in statuses if status and status["state"] == "running"]


def no_chain_returns_to_a_failed_path(history):
    """A repair in time is worth nothing if it is undone while the fault lasts."""
    paths = Paths(history.plant)
    for fault in _lasting_faults(history):
        for status in _running_long_after(history, fault):
            if paths.is_stranded(status, parts_of(fault)):
                yield Violation("two seconds", f"{status['id']} is running at revision {status['revision']} on "
                                f"{parts_of(fault)} alone, long after the {fault['how']}")


def no_status_counts_on_a_failed_part(history):
    """A grant or a fallback that needs a dead part protects against nothing, and the status must show that."""
    paths = Paths(history.plant)
    for fault in _lasting_faults(history):
        for status in _running_long_after(history, fault):
            grants, its_fallbacks = ([one for one in in_force(some) if not paths.touches(one, parts_of(fault))]
                                     for some in (status["grants"], fallbacks(status)))
            if "exposed" in status and (working := grants or its_fallbacks):
                if hidden := paths.vital(working, its_fallbacks) - set(parts_of(status["exposed"])):
                    yield Violation("protected", f"{status['id']} at revision {status['revision']} does not list "
                                    f"{sorted(hidden)} as exposed, long after the failure of {parts_of(fault)}")


def repairs_take_two_seconds(history):
    for name, seconds in repair_times(history):
        if seconds > REPAIR_S:
            yield Violation("two seconds", f"{name} was neither running nor revoked for {seconds:.2f} s")


def _was_only_a_rescue(history, grant, status):
    """It was added while the chain was displaced, and the chain still has in force every grant that it had then.

    If some of those had started, the others were earlier rescues, and may be gone, unless one may have been a standby.
    """
    def held(one, but=("draining",)):
        return [other["hops"] for other in one["grants"] if other.get("phase") not in but]

    before = history.status_at(status["id"], status["revision"] - 1)
    while before and any(other["hops"] == grant["hops"] for other in before["grants"]):
        before = history.status_at(status["id"], before["revision"] - 1)
    if not (before and before["state"] == "displaced" and held(before)):
        return False
    started = [] if status["spec"].get("standby") else held(before, ("draining", "installing"))
    return all(hops in held(status) for hops in started or held(before))


def _was_taken_back(history, paths, status, parts):
    """A repair may give way within its own two seconds, which displaces the chain again."""
    since = history.revision_at(history.told_at[status["revision"]] - REPAIR_S)
    return status["state"] == "displaced" and any(
        since < earlier["revision"] < status["revision"] and earlier["state"] == "displaced"
        and any(paths.touches(grant, parts) for grant in earlier["grants"]) for earlier in history.chains[status["id"]])


def _moves_on_request(history, faults):
    """When a request may have moved other chains, and which: None for any, if its answer cannot tell.

    A request that is refused has moved nothing, unless a repair took the room that it had made.
    """
    for operation in history.operations:
        if not operation.dry_run and ("make_room" in operation.query or operation.path == "/v1/rebalance"):
            answer, until = operation.answer, operation.attempts[-1]["end"] + AFTERMATH_S
            met_a_fault = any(since < until and operation.start < end + REPAIR_S for since, end, _ in faults)
            if operation.was_in_doubt or answer and answer["code"] != 200 and met_a_fault:
                yield operation.start, until, None
            elif answer:
                yield operation.start, until, answer["reply"].get("moved", [])


def healthy_chains_keep_their_grants(history):
    """Only a fault on its path may take a chain's grant. A drain, a request for room and the search for missing
    protection may move it, but never revoke it."""
    paths = Paths(history.plant)
    faults = [(begun(fault) - 1, fault["end"], parts_of(fault)) for fault in history.plant_faults()]
    drains = [(first.start, ended.answer["end"] if ended else inf, first.body["nodes"])
              for first, ended in history.maintenance() if first.body["action"] == "drain"]
    requests, lacked_at = list(_moves_on_request(history, faults)), defaultdict(lambda: -inf)
    for before, status in history.transitions():
        if not is_live(before) or status["state"] == "retired" or mark(before["spec"]) != mark(status["spec"]):
            continue
        at = history.told_at[status["revision"]]
        if before.get("protection_missing"):
            lacked_at[status["id"]] = at
        if status["state"] == "running" and (at < lacked_at[status["id"]] + AFTERMATH_S or any(
                since < at < until and (moved is None or status["id"] in moved) for since, until, moved in requests)):
            continue
        # A grant that has not started can be given up, say when its agent is out of reach, if the chain lives on.
        if any("spec" not in grant and not (is_live(status) and grant.get("phase") == "installing")
               and not _was_only_a_rescue(history, grant, status) for grant in new_grants(status, before)):
            excuses = faults + drains * is_live(status)
            parts = {part for since, until, some in excuses if since < at < until + AFTERMATH_S for part in some}
            if not (any(paths.touches(grant, parts) for grant in before["grants"])
                    or _was_taken_back(history, paths, status, parts)):
                yield Violation("healthy chains", f"{status['id']} lost a grant at revision {status['revision']}")


def _deliveries(history):
    """The reports taken at rest, each with its time and its counts by chain."""
    since = max((end["at"] for end in history.entries["end"]), default=-inf)
    return [(call["start"], {chain["id"]: chain for chain in call["reply"]["chains"]})
            for call in history.deliveries() if call["start"] > since]


def _gains_at_rest(history):
    """For each chain that runs once all is healed: the cycles that came on time since, and those that it lost."""
    if not (reports := _deliveries(history)):
        return
    (at, first), (_, last) = reports[0], reports[-1]
    revision, nothing = history.revision_at(at), {"cycles": 0, "on_time": 0, "missed": {"jitter": 0}}
    for chain_id in history.chains:
        if (status := history.status_at(chain_id, revision)) and status["state"] == "running":
            before, after = first.get(chain_id, nothing), last.get(chain_id, nothing)
            yield chain_id, after["on_time"] - before["on_time"], lost_cycles(after) - lost_cycles(before)


def running_chains_deliver(history):
    for chain_id, on_time, _ in _gains_at_rest(history):
        if on_time <= 0:
            yield Violation("on time", f"{chain_id} is running, but nothing reaches its sink")


def healed_chains_lose_no_cycle(history):
    for chain_id, _, lost in _gains_at_rest(history):
        if lost:
            yield Violation("on time", f"{chain_id} lost {lost} cycles with every fault healed")


def healthy_chains_lose_no_cycle(history):
    """A steady chain runs through every fault, also while no controller is up, and through every move."""
    reported_at, counts = (_deliveries(history) or [(0, {})])[-1]
    total = Counter()
    for chain_id in history.begin["steady"]:
        running = next((status for status in history.chains.get(chain_id, []) if status["state"] == "running"), None)
        if not running or chain_id not in counts:
            yield Violation("healthy chains", f"{chain_id} has no delivery report")
            continue
        chain = counts[chain_id]
        longest_us = max(period_us(history.plant, one["spec"]) for one in history.chains[chain_id])
        due = (reported_at - REPORT_LAG_S - history.told_at[running["revision"]]) * 1e6 / longest_us
        if chain["cycles"] < due:
            yield Violation("healthy chains", f"{chain_id} counts {chain['cycles']} cycles of at least {due:.0f}")
        if lost_cycles(chain):
            yield Violation("healthy chains", f"{chain_id} lost cycles: {chain}")
        total.update(cycles=chain["cycles"], on_time=chain["on_time"])
    if total["on_time"] < 0.999 * total["cycles"]:
        yield Violation("on time", f"the steady chains were on time in {total['on_time']} of {total['cycles']} cycles")


def _spans(history, statuses, asked_at):
    """For each of a chain's specs: from when it was asked for, until when it held a grant or waited for a repair, and
    its period."""
    spans = {}
    for status, following in pairwise([*statuses, None]):
        until = history.told_at[following["revision"]] if following else inf
        awaited = [status["spec"]] if status["state"] == "displaced" else []
        for spec in [*(spec_of(status, grant) for grant in status["grants"]), *awaited]:
            spans[mark(spec)] = asked_at.get(mark(spec), -inf), until, period_us(history.plant, spec) / 1e6
    return spans.values()


def _most_cycles_due(spans, by):
    """Where two specs overlap, each moment counts once, at the shorter period."""
    changes = sorted(change for since, until, period in spans if since < by
                     for change in [(since, 1, period), (min(until, by), -1, period)])
    in_force, due, present = Counter(), 0, inf
    for (at, step, period), (next_at, _, _) in pairwise(changes):
        in_force[period] += step
        shortest = min(+in_force, default=inf)
        # A stretch at one period can have a release at both its ends, and a later phase can give way to an earlier.
        due += (next_at - at) / shortest + 2 * (shortest not in (present, inf))
        present = shortest
    return due * (1 + CLOCK_DRIFT)


def no_cycle_is_counted_twice(history):
    """A chain cannot have counted more cycles than were due, however many grants carried them."""
    asked_at = {mark(change.spec): change.operation.start for change in reversed(history.changes) if change.spec}
    # Those of an earlier run have counted cycles of which this record knows nothing.
    inherited = {status["id"] for status in history.begin["ledger"]["chains"]}
    for report in history.deliveries()[-1:]:
        for chain in report["reply"]["chains"]:
            if chain["id"] in history.chains.keys() - inherited:
                due = _most_cycles_due(_spans(history, history.chains[chain["id"]], asked_at), report["end"])
                if chain["cycles"] > due:
                    yield Violation("counted once",
                                    f"{chain['id']} counts {chain['cycles']} cycles of at most {due:.0f}")


CHECKS = [nothing_went_wrong, no_grant_without_quorum, running_chains_deliver, no_cycle_is_counted_twice]
# These assume that the record has every fault, and that the machine gave each process its time.
TIMED_CHECKS = [repairs_take_two_seconds, no_chain_returns_to_a_failed_path, failed_parts_get_no_grant,
                healthy_chains_keep_their_grants, healthy_chains_lose_no_cycle, healed_chains_lose_no_cycle,
                no_status_counts_on_a_failed_part]
