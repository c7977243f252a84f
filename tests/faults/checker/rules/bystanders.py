"""A chain that no fault has touched keeps its state and its grants."""
from collections import defaultdict
from itertools import pairwise
from math import inf

from checker.faults import DEAF, FAILED_S, SUSPECT_S, begun
from checker.rules import Violation
from checker.rules.diary import whole_histories
from checker.rules.repairs import NOTICED_S, REPAIR_S
from checker.specs import mark, readmits
from checker.statuses import is_live, is_revocation, new_grants, present

# The work that a fault or a drain began can end this long after it, since the controllers may be away meanwhile.
AFTERMATH_S = 15
HEALING_RESTS_S = 10
# The chain that takes others' room is told of within so many revisions of each.
VICTIMS = 16


def _false_alarm_is_explained(history, statuses, at, within):
    return history.faults.stall_on(statuses, at - within, at) >= SUSPECT_S


def healthy_chains_stay(history):
    for before, status in history.transitions():
        state = status["state"]
        if not (is_revocation(before, status) or before and before["state"] != state == "displaced"):
            continue
        history.cases[f"{state} chains traced to a fault"] += 1
        at = history.decided_at(status)
        if history.faults.touching(status["id"], at, history.told_at[status["revision"]]):
            continue
        if state == "displaced" and history.faults.during(at, at, DEAF, after=1) and all(
                grant["phase"] == "installing" for grant in present(status) if "spec" not in grant):
            continue  # its spec has yet to start, and an agent on its path cannot be told
        story = history.story(status["id"], at - REPAIR_S, at) + [before, status]
        within = NOTICED_S if history.stamped_at(status) else REPAIR_S
        yield Violation("healthy chains", f"{status['id']} is {state} at revision {status['revision']} with no fault "
                        f"on its path: {status.get('message')}",
                        _false_alarm_is_explained(history, [before, status], at, within) if state == "displaced"
                        else history.faults.stall_on(story, at - REPAIR_S, at) >= FAILED_S)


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


def _was_taken_back(history, status, faults):
    """A repair may give way within its own two seconds, which displaces the chain again."""
    since = history.revision_at(history.told_at[status["revision"]] - REPAIR_S)
    return status["state"] == "displaced" and (_torn_graph_gave_way(history, status, faults, since) or any(
        since < earlier["revision"] < status["revision"] and earlier["state"] == "displaced"
        and _is_hit(history, earlier, faults) for earlier in history.chains[status["id"]]))


def _torn_graph_gave_way(history, status, faults, since):
    """It was mended while it ran, and the room of that repair goes to a hurt chain that comes first."""
    story = [one for one in history.chains[status["id"]] if one["revision"] < status["revision"]]
    unhurt = next((before for before, torn in pairwise(story) if since < torn["revision"] and "without" not in before
                   and "without" in torn and _is_hit(history, torn, faults)), None)
    if unhurt is None or not all(grant in new_grants(unhurt, story[-1]) for grant in new_grants(status, story[-1])):
        return False

    def turn(one):
        return -one["spec"].get("priority", 5), one["spec"]["deadline_us"]

    following = (history.events.get(status["revision"] + step) for step in range(1, VICTIMS + 1))
    return any(winner and (winner["state"] == "displaced" or "without" in winner) and turn(winner) < turn(status)
               and new_grants(history.status_at(winner["id"], winner["revision"] - 1), winner) for winner in following)


def _is_hit(history, status, faults):
    return any(history.faults.hits(fault, status, grant) for fault in faults for grant in status["grants"])


def _has_a_seat(status):
    return any(hop.get("seats", 1) > 1 for grant in status["grants"] for hop in grant["hops"])


def _moves_on_request(history):
    """When a request may have moved other chains, and which: None for any, if its answer cannot tell.

    A request that is refused has moved nothing, unless a repair took the room that it had made.
    """
    for operation in history.operations:
        if not operation.dry_run and ("make_room" in operation.query or operation.path == "/v1/rebalance"):
            answer, until = operation.answer, operation.attempts[-1]["end"] + AFTERMATH_S
            met_a_fault = any(begun(fault) - 1 < until and operation.start < fault["end"] + REPAIR_S
                              for fault in history.faults.in_plant)
            if operation.was_in_doubt or answer and answer["code"] != 200 and met_a_fault:
                yield operation.start, until, None
            elif answer:
                yield operation.start, until, answer["reply"].get("moved", [])


class _Wear:
    """What failures have cost the chains, up to the last status that it was shown."""

    def __init__(self, history):
        self.faults, self.hurt, self.lacking, self.lacked_at = history.faults.in_plant, {}, set(), -inf
        self.history, self.diaries = history, whole_histories(history)

    def is_told(self, status, at, purposes=("heal", "yield")):
        """The history gives the reason for each move."""
        since = self.history.revision_at(at - AFTERMATH_S)
        return all(any(entry.get("purpose") in purposes and entry["chain"] == status["id"]
                       and since <= entry["revision"] <= status["revision"] for entry in entries)
                   for entries in self.diaries)

    def note(self, status, at):
        if self.lacking:
            self.lacked_at = at
        lacks = status["state"] != "retired" and (
            readmits(status["spec"]) if status["state"] == "revoked" else
            status.get("protection_missing") or status.get("standby_missing") or status.get("without"))
        (self.lacking.add if lacks else self.lacking.discard)(status["id"])
        if lacks or status["state"] == "displaced" or status.get("degraded"):
            self.hurt[status["id"]] = mark(status["spec"])

    def may_move(self, status, at):
        """Healing begins when a fault is over or old. It moves a chain that a failure has hurt, or any chain for the
        sake of one that lacks something. That chain is then owed as good a place as it had."""
        if not any(min(fault["end"], begun(fault) + HEALING_RESTS_S) < at for fault in self.faults):
            return False
        if at < self.lacked_at + AFTERMATH_S:
            self.hurt[status["id"]] = mark(status["spec"])
        return self.hurt.get(status["id"]) == mark(status["spec"]) and self.is_told(status, at)


def _was_edited_away(history, grant, status):
    """It has been draining since the put of the present spec, as a standby does that its client no longer wants."""
    put = next(one for one in history.chains[status["id"]] if mark(one["spec"]) == mark(status["spec"]))
    return grant.get("phase") == "draining" and grant in put["grants"]


def healthy_chains_keep_their_grants(history):
    """Only a fault on its path may take a chain's grant. A drain, a request for room, the merging of batches, healing
    and the search for missing protection may move it, but never revoke it."""
    drains = [{"nodes": first.body["nodes"], "start": first.start, "end": ended.answer["end"] if ended else inf}
              for first, ended in history.maintenance() if first.body["action"] == "drain"]
    requests, lacked_at = list(_moves_on_request(history)), defaultdict(lambda: -inf)
    wear = _Wear(history)
    for before, status in history.transitions():
        at = history.told_at[status["revision"]]
        wear.note(status, at)
        if not is_live(before) or status["state"] == "retired" or mark(before["spec"]) != mark(status["spec"]):
            continue
        if before.get("protection_missing") or any("without" in grant for grant in before["grants"]):
            lacked_at[status["id"]] = at
        is_improved = at < lacked_at[status["id"]] + AFTERMATH_S or (
            _has_a_seat(before) and wear.is_told(status, at, ("merge", "heal", "yield")))
        if status["state"] in ("running", "admitted") and (is_improved or any(
                since < at < until and (moved is None or status["id"] in moved) for since, until, moved in requests)):
            continue
        if (before["state"], status["state"]) == ("displaced", "revoked") and not present(before):
            continue  # only old grants were left to drain, and a revocation frees them too
        # A grant that has not started can be given up, say when its agent is out of reach, if the chain lives on.
        if any("spec" not in grant and not (is_live(status) and grant.get("phase") == "installing")
               and not _was_only_a_rescue(history, grant, status) and not _was_edited_away(history, grant, status)
               for grant in new_grants(status, before)):
            excuses = [fault for fault in history.faults.in_plant + drains * is_live(status)
                       if begun(fault) - 1 < at < fault["end"] + AFTERMATH_S]
            if not (_is_hit(history, before, excuses) or _was_taken_back(history, status, excuses)
                    or status["state"] == "running" and wear.may_move(status, at)):
                alarm = next((history.told_at.get(one["revision"], at) for one in history.story(
                    status["id"], at - AFTERMATH_S, at)[::-1] if one["state"] == "displaced"), at)
                yield Violation("healthy chains", f"{status['id']} lost a grant at revision {status['revision']}",
                                _false_alarm_is_explained(history, [before], alarm, REPAIR_S))


RULES = []
TIMED_RULES = [healthy_chains_stay, healthy_chains_keep_their_grants]
