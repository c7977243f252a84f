"""What the sinks have counted."""
from collections import Counter
from itertools import pairwise
from math import inf

from checker import specs
from checker.faults import DROPPED_S, SETTLING_S
from checker.rules import Violation
from checker.specs import mark, period_us
from checker.statuses import is_live, is_waiting, lost_cycles, spec_of

# The last delivery report may trail the sinks by this much.
REPORT_LAG_S = 3
# A miss is counted this long after its deadline, at the latest.
COUNTED_S = 1.2
# The least time between two reports in which a chain must deliver. A move to a slower path may delay it for longer.
INTERVAL_S = 0.3
# Plant time and the recorder's clock may come from different machines.
CLOCK_DRIFT = 1e-4


def _intervals(history, least_s, unheard_too):
    """Pairs of reports that follow each other, each with its counts by chain."""
    kept = []
    for call in sorted(history.reads("/v1/delivery"), key=lambda call: call["start"]):
        if (unheard_too or not call["reply"].get("unheard_agents")) and (
                not kept or call["start"] > kept[-1]["end"] + least_s):
            kept.append({**call, "counts": {chain["id"]: chain for chain in call["reply"]["chains"]}})
    return pairwise(kept)


def _by_sink(story, first, second):
    """Each sink with its two counts. If the chain had other sinks in between, there are only its own."""
    sinks = {tuple(specs.sinks(spec_of(status, grant))) for status in story for grant in [{}, *status["grants"]]}
    if len(sinks) == 1 and "sinks" in first and "sinks" in second:
        return zip(sinks.pop(), first["sinks"], second["sinks"])
    return [(None, first, second)]


def counts_never_fall(history):
    for first, second in _intervals(history, 0, unheard_too=True):
        for chain_id in first["counts"].keys() & second["counts"].keys():
            story = history.story(chain_id, first["start"] - REPORT_LAG_S, second["end"] + REPORT_LAG_S)
            for _, old, new in _by_sink(story, first["counts"][chain_id], second["counts"][chain_id]):
                history.cases["pairs of counts compared"] += 1
                if new["on_time"] < old["on_time"] or new["cycles"] < old["cycles"]:
                    yield Violation("counts never fall", f"{chain_id} went from {old} to {new} at {second['end']:.2f}")


def _interruptions(history):
    """The specs whose requests allowed a gap."""
    return {mark(change.spec) for change in history.changes if change.spec and (
        "interrupt" in change.operation.query or sum(other.id == change.id for other in change.operation.changes) > 1)}


def _longest_deadline_s(story):
    return max((status["spec"]["deadline_us"] for status in story), default=0) / 1e6


def _healthy_intervals(history):
    """Each sink of a simulated chain that no fault touched between two reports, with its story and counts then."""
    interruptions = _interruptions(history)
    for first, second in _intervals(history, INTERVAL_S, unheard_too=False):
        for chain_id in first["counts"].keys() & second["counts"].keys():
            start, end = first["start"] - COUNTED_S, second["end"]
            start -= _longest_deadline_s(history.story(chain_id, start, end))
            story = history.story(chain_id, start, end + 0.1)
            if not story or any(not is_live(status) or status["spec"].get("attached") or is_waiting(status)
                                or status["state"] == "admitted" and "reason" in status
                                or mark(status["spec"]) in interruptions for status in story):
                continue
            for sink, old, new in _by_sink(story, first["counts"][chain_id], second["counts"][chain_id]):
                if not (history.faults.touching(chain_id, start, end, sink)
                        or any(sink in status.get("without", []) or sink is None and "without" in status
                               for status in story)):
                    yield story, start, end, old, new


def healthy_chains_deliver(history):
    total = Counter()
    for story, start, end, old, new in _healthy_intervals(history):
        chain_id, revisions = story[0]["id"], [status["revision"] for status in story]
        total.update(cycles=new["cycles"] - old["cycles"], late=new["missed"]["jitter"] - old["missed"]["jitter"])
        if lost_cycles(new) > lost_cycles(old):
            yield Violation("healthy chains", f"{chain_id} lost cycles by {end:.2f}, in revisions {revisions}: "
                            f"{old['missed']}, then {new['missed']}", _stalled(history, chain_id, start, end))
        if (new["on_time"] == old["on_time"] and history.begin.get("traffic", 1) == 1
                and all(status["state"] == "running" for status in story)
                and history.told_at.get(revisions[0], -inf) < start
                and (len(story) == 1 or _longest_deadline_s(story) < INTERVAL_S)
                and not history.faults.during(start, end, "kill", SETTLING_S)):
            yield Violation("on time", f"{chain_id} is running, but nothing reached its sink by {end:.2f}",
                            history.faults.delay_of(story, start, end) >= DROPPED_S)
    history.cases.update({"cycles on healthy paths": total["cycles"], "cycles on healthy paths, late": total["late"]})
    if 1000 * total["late"] > total["cycles"]:
        yield Violation("on time", f"{total['late']} of {total['cycles']} cycles on healthy paths were late")


def _deliveries(history):
    """The reports taken at rest, each with its time and its counts by chain."""
    since = max((end["at"] for end in history.entries["end"]), default=-inf)
    return [(call["start"], {chain["id"]: chain for chain in call["reply"]["chains"]})
            for call in history.reads("/v1/delivery") if call["start"] > since]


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


def _stalled(history, chain_id, start=-inf, end=inf):
    return history.faults.stall_on(history.story(chain_id, start, end), start, end) >= DROPPED_S


def running_chains_deliver(history):
    for chain_id, on_time, _ in _gains_at_rest(history):
        if on_time <= 0 and history.begin.get("traffic", 1) == 1:
            yield Violation("on time", f"{chain_id} is running, but nothing reaches its sink")


def healed_chains_lose_no_cycle(history):
    for chain_id, _, lost in _gains_at_rest(history):
        if lost and not history.chains[chain_id][-1]["spec"].get("attached"):
            yield Violation("on time", f"{chain_id} lost {lost} cycles with every fault healed",
                            _stalled(history, chain_id, _deliveries(history)[0][0] - COUNTED_S))


def steady_chains_lose_no_cycle(history):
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
            stalled = _stalled(history, chain_id)
            total["stalled"] += lost_cycles(chain) * stalled
            yield Violation("healthy chains", f"{chain_id} lost cycles: {chain}", stalled)
        total.update(cycles=chain["cycles"], on_time=chain["on_time"])
    if total["on_time"] < 0.999 * total["cycles"]:
        yield Violation("on time", f"the steady chains were on time in {total['on_time']} of {total['cycles']} cycles",
                        total["on_time"] >= 0.999 * (total["cycles"] - total["stalled"]))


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
    for report in history.reads("/v1/delivery")[-1:]:
        for chain in report["reply"]["chains"]:
            if chain["id"] in history.chains.keys() - inherited:
                due = _most_cycles_due(_spans(history, history.chains[chain["id"]], asked_at), report["end"])
                if chain["cycles"] > due:
                    yield Violation("counted once",
                                    f"{chain['id']} counts {chain['cycles']} cycles of at most {due:.0f}")


RULES = [counts_never_fall, running_chains_deliver, no_cycle_is_counted_twice]
TIMED_RULES = [healthy_chains_deliver, steady_chains_lose_no_cycle, healed_chains_lose_no_cycle]
