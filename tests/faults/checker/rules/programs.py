"""The eighth promise: what attached programs sent and got. A spec's version is the size of its sources' frames."""
from collections import defaultdict
from itertools import groupby, pairwise
from math import inf

from checker import specs
from checker.faults import DEAF, FAINT, REAL_FRAME_S, begun
from checker.proof import Proof
from checker.rules import Violation
from checker.statuses import is_live, is_switch, present

PROMISE = "every frame"
# A result that its program took in time may be written down this much later.
WAKING_US = 20000
# A result that is held for its sink is given up this long before its deadline, at the latest.
TAKING_US = 1000
# Real frames get this long to leave a link that only they cannot bear.
LEAVING_S = 4
# A new spec has its deadline and this long to give a good result.
TRIAL_S = 0.5
# A grant that has been left drains for so long at most.
OLD_PHASE_S = 1.5
# A turn and the status that held then may be written down so far apart.
TOLD_APART_S = 0.3


def version(spec):
    return max(specs.sources(spec).values())


def _maker(message):
    return 0 if isinstance(message, str) else message + 1


def _specs(history):
    return {(spec["id"], version(spec)): spec for change in history.changes
            if (spec := change.spec) and spec.get("attached")}


def _stays(entries, role):
    """What each process of that role wrote down, in its order."""
    stays = defaultdict(list)
    for entry in entries:
        if entry["role"] == role:
            stays[entry["node"], entry["name"], entry["pid"]].append(entry)
    return stays.values()


def _name(entry):
    return f"instance {entry['instance']} of {entry['chain']} on {entry['node']}, at {entry['at']:.2f},"


def _is_being_taken_back(history, turn):
    """Each camera may have either spec until it has confirmed an abort."""
    story = history.story(turn["chain"], turn["at"] - TOLD_APART_S, turn["at"] + TOLD_APART_S)
    return any("failed_change" in status and status.get("unconfirmed") for status in story)


def payloads_are_true(history):
    by_version, sent = _specs(history), defaultdict(set)
    for turn in history.entries["turn"]:
        if turn["role"] == "source":
            sent[turn["chain"], turn["instance"]].add(turn["version"])
            if len(sent[turn["chain"], turn["instance"]]) > 1 and not _is_being_taken_back(history, turn):
                yield Violation(PROMISE, f"{_name(turn)} has two specs at its sources")
            continue
        history.cases["turns of stages"] += 1
        spec = by_version.get((turn["chain"], turn["version"]))
        if not (spec and all(turn["inputs"]) and spec["stages"][turn["stage"] - 1]["program"] == turn["name"] and all(
                (made[0], made[1]) in {(turn["version"], _maker(one)) for one in specs.inputs(spec, turn["stage"] - 1)}
                for made in turn["inputs"])):
            yield Violation(PROMISE, f"{_name(turn)} brought stage {turn['stage']}, {turn['name']}, {turn['inputs']}")
    for result in history.entries["result"]:
        history.cases[f"results: {result['cause'] or 'good'}"] += 1
        if result["cause"]:
            continue
        its_version, maker = result["content"] or (None, None)
        spec = by_version.get((result["chain"], its_version))
        if not (spec and its_version in sent[result["chain"], result["instance"]]
                and maker == _maker(specs.sinks(spec)[result["node"]][0])
                and set(result["programs"]) <= specs.programs(spec)):
            yield Violation(PROMISE, f"{_name(result)} is not what was sent, through every stage: {result['content']} "
                            f"by {result['programs']}")


def results_come_once_and_in_order(history):
    for stay in _stays(history.entries["result"], "sink"):
        for before, result in pairwise(stay):
            if result["instance"] <= before["instance"]:
                yield Violation(PROMISE, f"{_name(result)} came after instance {before['instance']}")


def _period(history, entry):
    return entry["instance"] // history.plant["cycle_us"]


def no_period_has_two_turns(history):
    for stay in _stays(history.entries["turn"], "source"):
        history.cases["turns of sources"] += len(stay)
        for before, turn in pairwise(stay):
            if _period(history, turn) <= _period(history, before):
                yield Violation(PROMISE, f"{_name(turn)} is a second turn in the period of {before['instance']}")


def _ends_faults(history, entry, start, end):
    """Those of a source's or a sink's own process, device or switch."""
    own = history.paths.neighbours(entry["node"]) | {entry["node"]}
    return [fault for fault in history.faults.during(start, end) if not own.isdisjoint(fault["nodes"])
            or fault.get("program") == {name: entry[name] for name in ("role", "node", "name")}]


def _was_struck(history, turn):
    """The source may have had no time to send the frame."""
    return any(fault.get("program", {}).get("name") == turn["name"] and abs(begun(fault) - turn["at"]) < 0.05
               for fault in history.faults.in_plant)


def _is_stale(history, turn):
    """Its chain had ended while its agent was away, and the agent cannot know that yet."""
    return not any(map(present, history.story(turn["chain"], turn["at"] - 1, turn["at"]))) and any(
        turn["at"] < fault["end"] + 0.5 for fault in _ends_faults(history, turn, turn["at"], turn["at"]))


def _was_told_in_the_old_phase(history, turn, results):
    """A source takes a new phase by itself, and only its frames show when. If a fault takes the first of them, the sink
    hears a cause for their periods under the old phase's names, for as long as the old grant drains."""
    earlier = [one for one in history.entries["turn"] if (one["chain"], one["role"]) == (turn["chain"], "source")
               and turn["at"] - OLD_PHASE_S < one["at"] < turn["at"]]
    changed_at = max((one["instance"] for one in earlier
                      if (one["instance"] - turn["instance"]) % history.plant["cycle_us"]), default=inf)
    words = [one for one in results if _period(history, one) <= _period(history, turn) and one["instance"] > changed_at]
    return (any(_period(history, one) == _period(history, turn) for one in words) and all(one["cause"] for one in words)
            and history.faults.touching(turn["chain"], turn["at"], turn["at"] + 1))


def each_frame_is_told(history):
    """A sink hears nothing while it or its own agent is down, or while its graph does without it."""
    by_version, told = _specs(history), defaultdict(dict)
    for result in history.entries["result"]:
        told[result["chain"], result["node"]][result["instance"]] = result
    for turn in history.entries["turn"]:
        if turn["role"] != "source" or _was_struck(history, turn) or _is_stale(history, turn):
            continue
        spec = by_version[turn["chain"], turn["version"]]
        start, end = turn["at"], turn["at"] + (spec["deadline_us"] + history.plant["cycle_us"]) / 1e6
        for sink in specs.sinks(spec):
            history.cases["frames followed to a sink"] += 1
            if turn["instance"] in told[turn["chain"], sink]:
                continue
            story = history.story(turn["chain"], start - 1, end)
            if not (_ends_faults(history, {"role": "sink", "node": sink, "name": turn["chain"]}, start, end + 1)
                    or _was_told_in_the_old_phase(history, turn, told[turn["chain"], sink].values())
                    or any(status["state"] == "retired" or sink in status.get("without", []) for status in story)):
                yield Violation(PROMISE, f"{_name(turn)} was sent, and {sink} never heard of it; revisions "
                                f"{[status['revision'] for status in story]}")


def _runs_a_bad_spec(status, entry):
    """A timed one starts with no controller too."""
    following = status.get("next", {})
    return specs.is_doomed(status["spec"]) or (
        specs.is_doomed(following.get("spec", {})) and entry["instance"] >= following["at_us"])


def _story_of(history, entry, start):
    """A retire stops the frames that are not yet released, and no others. A sink can hear so before any stream."""
    story = history.story(entry["chain"], start, entry["at"])
    following = story and history.next_status(entry["chain"], story[-1]["revision"])
    if following and following["state"] == "retired" and history.decided_at(following) <= entry["at"]:
        story = [*story, following]
    retire = next((status for status in story if status["state"] == "retired"), None)
    released_at = entry["at"] - entry.get("age_us", 0) / 1e6
    if retire and released_at + WAKING_US / 1e6 < (history.stamped_at(retire) or -inf):
        before = story[:story.index(retire)]
        # A retire frees a grant that has not been reported as started, though a frame may be on it.
        if not any(grant.get("phase") == "installing" for status in before[-1:] for grant in status["grants"]):
            return before
    return story


def _healthy_steps(history, kind, role):
    """Each entry with the one before it, where the chain was in force and no fault touched it."""
    for stay in _stays(history.entries[kind], role):
        for before, entry in pairwise(stay):
            start, end = before["at"] - before.get("age_us", 0) / 1e6, entry["at"]
            story = _story_of(history, entry, start - 1)
            if (all(is_live(status) and "reason" not in status and "without" not in status
                    and not _runs_a_bad_spec(status, entry) for status in story)
                    and any(status["state"] == "running" for status in history.story(entry["chain"], 0, start))
                    and not history.faults.touching(entry["chain"], start, end)):
                yield before, entry, story, history.faults.stall_on(story, start - 0.1, end, ("agent", "program"))


def healthy_sources_get_every_turn(history):
    """A stall costs its length, to the nearest period."""
    for before, turn, _, stall_s in _healthy_steps(history, "turn", "source"):
        if (missed := _period(history, turn) - _period(history, before) - 1) > 0:
            yield Violation(PROMISE, f"{_name(turn)} came after {missed} periods with no turn",
                            stall_s >= (missed - 0.5) * history.plant["cycle_us"] / 1e6)


def healthy_sinks_get_every_result(history):
    for before, result, story, stall_s in _healthy_steps(history, "result", "sink"):
        at, stalled = result["at"], stall_s >= REAL_FRAME_S
        history.cases["results on healthy paths"] += 1
        if faint := [fault for fault in history.faults.during(at - result["age_us"] / 1e6, at, FAINT, after=1)
                     if any(history.paths.touches(grant, fault["faint_links"])
                            for status in story for grant in status["grants"])]:
            if result["cause"] and at > faint[0]["start"] + LEAVING_S and not any(
                    "degraded" in status for status in history.story(result["chain"], at - 2, at + LEAVING_S)):
                yield Violation("on time", f"{_name(result)} is still on a bad link, which no status names", stalled)
        elif _period(history, result) - _period(history, before) > 1:
            yield Violation(PROMISE, f"{_name(result)} is the first that the sink heard of since {before['instance']}")
        elif result["cause"]:
            yield Violation("healthy chains", f"{_name(result)} is {result['cause']}; revisions "
                            f"{[status['revision'] for status in story]}", stalled)
        elif result["late_us"] >= WAKING_US:
            yield Violation(PROMISE, f"{_name(result)} is {result['late_us']} us late, and does not say so", stalled)


def results_are_no_later_than_booked(history):
    """Other frames go early or late beside it, and none of them may take its room. A frame rate moves its slots."""
    proof, by_version = Proof(history.plant), _specs(history)
    for _, result, story, stall_s in _healthy_steps(history, "result", "sink"):
        spec = by_version.get((result["chain"], (result["content"] or [None])[0]))
        if (not spec or "rate_hz" in spec or "trigger" in spec
                or history.faults.during(result["at"] - 1, result["at"], FAINT)):
            continue
        history.cases["results held against their bookings"] += 1
        age_us = result["age_us"] - WAKING_US
        # While two grants have different phases, one may carry the other's frame.
        grants = [(grant.get("spec", status["spec"]), grant) for status in story for grant in status["grants"]]
        if (age_us > specs.deliver_at_us(spec, result["node"]) and len({one["release_us"] for _, one in grants}) == 1
                and not any(status["spec"].get("protection", "none") != "none" for status in story)
                and not any(proof.can_arrive_after(its, grant, result["node"], age_us) for its, grant in grants)):
            yield Violation("on time", f"{_name(result)} took {result['age_us']} us, which is later than its booking",
                            stall_s >= REAL_FRAME_S)


def results_are_not_too_early(history):
    """None comes before its release, or before the time that its sink has asked for. A hosted sink's stretch takes
    some of that time."""
    by_version = _specs(history)
    hosted = {node["id"] for node in history.plant["nodes"] if node.get("host")}
    for result in history.entries["result"]:
        if not (spec := by_version.get((result["chain"], (result["content"] or [None])[0]))):
            continue
        asked_us = 0 if result["node"] in hosted else specs.deliver_at_us(spec, result["node"])
        history.cases["results held for their sink"] += asked_us > 0
        if result["age_us"] < min(asked_us, specs.sinks(spec)[result["node"]][1] - TAKING_US):
            yield Violation(PROMISE, f"{_name(result)} came {result['age_us']} us after its release, and its sink "
                            f"asked for {asked_us}")


def specs_change_at_one_instance(history):
    """So the versions that a sink gets come in the ledger's order."""
    for stay in _stays(history.entries["result"], "sink"):
        in_ledger = iter(version(status["spec"]) for status in history.chains.get(stay[0]["chain"], []))
        for seen, results in groupby((one for one in stay if one["content"]), lambda one: one["content"][0]):
            history.cases["versions of a spec that a sink saw"] += 1
            if seen not in in_ledger:
                yield Violation(PROMISE, f"{_name(next(results))} has version {seen} out of the ledger's order")
                break


def failed_trials_are_taken_back(history):
    """A spec whose every frame fails gives way to the one that ran, unless a fault has taken that one's path. A fault
    on its own path puts that off."""
    for before, status in history.transitions():
        if not (before and before["state"] == "running" and specs.is_doomed(status["spec"])):
            continue
        history.cases["bad specs put on running chains"] += 1
        start = history.told_at[status["revision"]]
        due = history.faults.settled_at(start + status["spec"]["deadline_us"] / 1e6 + TRIAL_S)
        due = max([due, *(history.faults.settled_at(fault["end"])
                          for fault in history.faults.touching(status["id"], start, due))])
        story = [one for one in history.story(status["id"], start, due) if one["revision"] >= status["revision"]]
        if all(one["state"] == "admitted" and one["spec"] == status["spec"] for one in story):
            yield Violation(PROMISE, f"the bad spec of {status['id']} at revision {status['revision']} was never "
                            "taken back", history.faults.delay_of(story, start, due) > 1)


def timed_switches_are_exact(history):
    good = defaultdict(list)
    for result in history.entries["result"]:
        good[result["chain"]] += [result] * bool(result["content"])
    for before, status in history.transitions():
        if not (is_switch(before, status) and is_live(status) and status["spec"].get("attached")):
            continue
        at_us, told_at = before["next"]["at_us"], history.told_at[status["revision"]]
        if not before["next"]["ready"] and history.faults.during(told_at, told_at, DEAF, after=1):
            continue
        history.cases["timed switches of attached chains"] += 1
        earlier = {version(one["spec"]) for one in history.chains[status["id"]] if one["revision"] < status["revision"]}
        earlier.discard(version(status["spec"]))  # a new chain shows it while it waits
        for result in good[status["id"]]:
            seen = result["content"][0]
            if abs(result["instance"] - at_us) < 300000 and (
                    seen in earlier if result["instance"] >= at_us else seen == version(status["spec"])):
                yield Violation("timed", f"{_name(result)} has version {seen}, and revision {status['revision']} "
                                f"switched to {version(status['spec'])} at {at_us}")
                break


RULES = [payloads_are_true, results_come_once_and_in_order, no_period_has_two_turns, specs_change_at_one_instance,
         results_are_not_too_early]
TIMED_RULES = [each_frame_is_told, healthy_sources_get_every_turn, healthy_sinks_get_every_result,
               results_are_no_later_than_booked, failed_trials_are_taken_back, timed_switches_are_exact]
