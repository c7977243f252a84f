"""The tenth promise: a change is kept whole or not made, nothing untried is committed, and what has ended stays so."""
import json
from collections import defaultdict
from itertools import pairwise

from checker import specs
from checker.faults import REAL_FRAME_S
from checker.rules import Violation
from checker.rules.programs import version
from checker.shares import MADE, UNDONE
from checker.specs import mark
from checker.statuses import is_given_up, present, spec_of

PROMISE = "changes"
ORDER = ("preparing", "armed", "trial", "aborting", "aborted")
ENDED = ("committed", "aborted")
# A source confirms an instant that lies this far ahead, and two of its periods.
NOTICE_S = 0.1
# A stage writes its turn down after it has answered.
WRITTEN_S = 0.02
STAGE_FACTS = ("program", "out_bytes", "wcet_us", "wcet_us_on")


def _may_follow(earlier, later):
    if earlier == later or earlier in ENDED:
        return earlier == later
    return earlier != "aborting" if later == "committed" else ORDER.index(earlier) < ORDER.index(later)


def changes_go_forward(history):
    sightings = defaultdict(list)
    for call in sorted(history.reads("/v1/changes"), key=lambda call: call["start"]):
        for change in call["reply"]["changes"]:
            sightings[change["id"]].append((call, change["state"]))
    for change_id, seen in sightings.items():
        for (first, earlier), (second, later) in pairwise(seen):
            if first["end"] < second["start"] and not _may_follow(earlier, later):
                yield Violation(PROMISE, f"change {change_id} was {earlier}, and {later} at {second['start']:.2f}")


def _has_lost_its_place(share):
    """Such a chain leaves a change that cannot abort, and is repaired with its new spec."""
    return any(status["state"] in ("displaced", "revoked") for status in (share.statuses[-1], share.end))


def _may_have_left(history, share):
    """Whether the chain can rightly keep what the change gave it, though the change is not committed."""
    if not share.spec:
        return any(not change.spec and change.may_take_effect()
                   and change.operation.start < history.told_at[share.end["revision"]]
                   and all(status["revision"] >= share.end["revision"] for status in change.accepted)
                   for change in history.changes_of[share.end["id"]])
    told = history.outcomes.get(share.change_id, {})
    return _has_lost_its_place(share) and (share.is_set(share.statuses[0]) or told.get("interrupts", False))


def changes_are_whole(history):
    fates = defaultdict(lambda: defaultdict(list))
    for share in history.shares.all:
        fates[share.change_id][history.shares.fate(share)].append(share)
    for change_id, shares in fates.items():
        state = history.outcomes.get(change_id, {}).get("state")
        history.cases[f"changes followed to their end: {state}"] += 1
        if shares[UNDONE] and state == "committed":
            yield Violation(PROMISE, f"{shares[UNDONE][0]} is committed, yet the chain has its old spec at revision "
                            f"{shares[UNDONE][0].end['revision']}")
        elif shares[UNDONE] or history.is_aborted(change_id):
            for share in shares[MADE]:
                if not _may_have_left(history, share):
                    yield Violation(PROMISE, f"{share} is aborted, yet stands at revision {share.end['revision']}")


def undone_specs_hold_no_grant(history):
    for share in history.shares.all:
        if share.spec and history.shares.fate(share) == UNDONE:
            for status in history.chains[share.end["id"]]:
                if status["revision"] >= share.end["revision"] and any(
                        spec_of(status, grant) == share.spec for grant in present(status)):
                    yield Violation(PROMISE, f"{share} is aborted, yet has a grant at revision {status['revision']}")
                    break


def retires_hold(history):
    """Only a new put brings the chain back. A retire beside a put, all or none, goes with its changeover."""
    for change in history.changes:
        operation = change.operation
        if change.spec or operation.dry_run or operation.at or not change.accepted or (
                operation.atomic and any(other.spec for other in operation.changes)):
            continue
        answered = change.accepted[0]["revision"]
        back = next((status for status in history.chains.get(change.id, [])
                     if status["revision"] > answered and status["state"] != "retired"), None)
        if back and back["revision"] not in history.put_at.get(mark(back["spec"]), []):
            yield Violation(PROMISE, f"{change} was accepted, yet the chain is back at revision {back['revision']}")


def _turns_by_version(history):
    turns = defaultdict(list)
    for turn in history.entries["turn"]:
        turns[turn["chain"], turn["version"]].append(turn)
    return turns


def _wanted_specs(history, status):
    """Those that run, may begin, or may come back."""
    share = history.shares.shown_at.get(status["revision"])
    wanted = [status["state"] != "retired" and status["spec"], status.get("next", {}).get("spec"),
              share and share.old_spec]
    return [spec for spec in wanted if spec]


def confirmed_ends_hold(history):
    """A spec that is aborted, replaced or retired gets no turn from a source that is not named as unconfirmed."""
    for (chain_id, its_version), turns in _turns_by_version(history).items():
        story = history.chains.get(chain_id, [])
        wanted = [(index, spec) for index, status in enumerate(story) for spec in _wanted_specs(history, status)
                  if version(spec) == its_version]
        if not wanted:
            continue  # payloads_are_true reports that
        last, spec = wanted[-1]
        for source in specs.sources(spec):
            confirmed = next((one for one in story[last + 1:] if source not in one.get("unconfirmed", [])), None)
            times = [turn["at"] for turn in turns if (turn["role"], turn["node"]) == ("source", source)]
            if not (confirmed and times):
                continue
            history.cases["confirmed ends of attached specs"] += 1
            at = history.told_at[confirmed["revision"]]
            if (late_s := max(times) - at - NOTICE_S - 2 * specs.period_us(history.plant, spec) / 1e6) > 0:
                yield Violation(PROMISE, f"{source} sent version {its_version} of {chain_id} {max(times) - at:.2f} s "
                                f"after revision {confirmed['revision']} had called its end confirmed",
                                history.faults.stall_on(story[last:], at, max(times), ("agent", "program")) >= late_s)


def _programs(spec, grant):
    """What each program notices of the spec, by its role, its node and its number among the stages."""
    def told(*facts):
        return json.dumps([spec.get("params"), *facts], sort_keys=True)

    def inputs(index):
        return [(one if isinstance(one, str) else None, specs.size(spec, one)) for one in specs.inputs(spec, index)]
    return {**{("source", node, 0): told(size) for node, size in specs.sources(spec).items()},
            **{("sink", node, 0): told(specs.size(spec, message)) for node, (message, _) in specs.sinks(spec).items()},
            **{("stage", node, index + 1): told(inputs(index), *map(stage.get, STAGE_FACTS))
               for node, index, stage in specs.jobs(spec, grant)}}


def _changed_programs(old, before, status):
    """Those of the status's best grant that the old spec had not run just so, on that node."""
    old_grants = [grant for one in before for grant in one["grants"] if spec_of(one, grant) == old]
    known = {(role, node, facts) for grant in [{"hops": []}, *old_grants]
             for (role, node, _), facts in _programs(old, grant).items()}
    best = next((grant for grant in present(status) if spec_of(status, grant) == status["spec"]), {"hops": []})
    return {program for program, facts in _programs(status["spec"], best).items() if (*program[:2], facts) not in known}


def _good_answers(history):
    """By chain and version: when each program answered a frame in time, or took a result in time."""
    answers = defaultdict(list)
    for turn in history.entries["turn"]:
        if turn.get("is_good"):
            answers[turn["chain"], turn["version"]].append(((turn["role"], turn["node"], turn["stage"]), turn["at"]))
    for result in history.entries["result"]:
        if result["content"] and not result["cause"]:
            answers[result["chain"], result["content"][0]].append((("sink", result["node"], 0), result["at"]))
    return answers


def _commits(history):
    """Each status in which an attached chain has for good a new spec that had to be tried, with the old spec and the
    statuses that had its grants."""
    for before, status in history.transitions():
        if not (before and status["spec"].get("attached")) or is_given_up(status) or (
                status["revision"] in history.shares.shown_at):
            continue
        share = history.shares.shown_at.get(before["revision"])
        if not share:
            if before["state"] == "running" and before["spec"] != status["spec"]:
                yield before["spec"], [before], status
        elif share.old_spec and history.shares.fate(share) == MADE and not _may_have_left(history, share):
            if not history.was_asked("POST", f"/v1/changes/{share.change_id}/commit", status):
                first = history.status_at(status["id"], share.statuses[0]["revision"] - 1)
                yield share.old_spec, [first or before, *share.statuses], status


def nothing_untried_is_committed(history):
    answers = _good_answers(history)
    for old, before, status in _commits(history):
        history.cases["commits of attached specs"] += 1
        spec, at = status["spec"], history.told_at[status["revision"]]
        where = f"revision {status['revision']} commits a spec of {status['id']}"
        asked = min((change.operation.start for change in history.changes_of[status["id"]]
                     if change.spec and mark(change.spec) == mark(spec)), default=0)
        tried = {program for program, then in answers[status["id"], version(spec)] if asked < then < at + WRITTEN_S}
        if specs.is_doomed(spec):
            yield Violation(PROMISE, f"{where} that fails on every frame")
        elif untried := _changed_programs(old, before, status) - tried:
            yield Violation(PROMISE, f"{where} in which {sorted(untried)} have answered no frame in time",
                            history.faults.stall_on([status], at, at + WRITTEN_S, ("program",)) >= WRITTEN_S)


def _was_installed(share):
    last = share.statuses[-1]
    return not share.spec or any(spec_of(last, grant) == share.spec and grant.get("phase") == "active"
                                 for grant in last["grants"])


def _abort_has_a_cause(history, told, shares):
    end = max((share.end for share in shares), key=lambda status: status["revision"])
    if told.get("reason") == "cancelled":
        return history.was_asked("DELETE", f"/v1/changes/{told['id']}", end) or any(
            share.is_set(share.statuses[-1]) and history.may_cancel(share.statuses[-1], end) for share in shares)
    if told.get("reason") == "superseded":
        # By a timed change of one of its chains, or by requests that name them all.
        named = {change.id for share in shares for change in history.changes_of[share.end["id"]]
                 if change.may_take_effect() and change.operation.start < history.told_at[end["revision"]]
                 and all(status["revision"] >= share.end["revision"] for status in change.accepted)}
        return all(share.end["id"] in named or _has_lost_its_place(share) for share in shares) or any(
            "next" in share.statuses[-1] and not share.is_set(share.statuses[-1]) for share in shares)
    if told.get("reason") == "too_late":
        return not any(not share.is_set(one) or one["next"]["ready"] for share in shares for one in share.statuses)
    start, until = history.told_at.get(told["id"], 0), history.told_at[end["revision"]]
    if any(not _was_installed(share) and history.faults.deaf_on(share.statuses, start, until) for share in shares):
        return True  # an agent on a new path could not be told
    return any(specs.is_doomed(share.spec) or history.faults.touching(share.end["id"], start, until, spec=share.spec)
               for share in shares if share.spec)


def aborts_have_a_cause(history):
    """A sound change on healthy paths is not taken back, and neither is a timed one for being late once it is armed."""
    by_change = defaultdict(list)
    for share in history.shares.all:
        if share.end and history.is_aborted(share.change_id):
            by_change[share.change_id].append(share)
    for change_id, shares in by_change.items():
        told = history.outcomes[change_id]
        history.cases[f"aborts traced to their cause: {told.get('reason')}"] += 1
        if not _abort_has_a_cause(history, told, shares):
            statuses = [status for share in shares for status in share.statuses]
            span = history.told_at.get(change_id, 0), history.told_at[shares[0].end["revision"]]
            yield Violation(PROMISE, f"{shares[0]} was aborted with no cause: {told.get('message')}",
                            told.get("reason") == "no_result"
                            and history.faults.stall_on(statuses, *span, ("agent", "program")) >= REAL_FRAME_S)


RULES = [changes_go_forward, changes_are_whole, undone_specs_hold_no_grant, retires_hold]
TIMED_RULES = [confirmed_ends_hold, nothing_untried_is_committed, aborts_have_a_cause]
