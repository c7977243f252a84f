"""Promises 4 and 6: no grant in doubt, repairs within two seconds, and who gets the room."""
from collections.abc import Iterator

from evidence import LIVE, Evidence, Fault, Tally, parts_of, present
from judge_order import statuses_in
from tape import Json

PATIENCE_S = 0.044  # the least silence that an agent reports
NOTICED_S = 0.6  # the longest patience, and a commit
LOSS_NOTICED_S = 2.5


def new_grants(run: Evidence) -> Iterator[tuple[Json, Json]]:
    for before, status in run.steps:
        old = {grant["id"] for grant in before["grants"] + before.get("fallbacks", [])} if before else set()
        yield from ((status, grant) for grant in status["grants"] if grant["id"] not in old)


def no_grant_in_doubt(run: Evidence, tally: Tally) -> None:
    for fault in run.without_quorum():
        for attempts in run.calls.values():
            if fault.in_force < attempts[0]["sent"] < fault.until:
                tally.hold("4 nothing is granted without a quorum", not any(
                    statuses_in(call) and call["t"] < fault.until for call in attempts), attempts[0]["key"])
    for status, grant in new_grants(run):
        when = run.decided_at(status)
        for fault in run.faults:
            bad_link = fault.plan["links"] and not fault.plan["hard"]
            start = run.heard_of(fault) + (LOSS_NOTICED_S if bad_link else NOTICED_S)
            if fault.parts and (fault.plan["hard"] or bad_link) and start < when < fault.until:
                tally.hold("5 a bad link takes no new grant" if bad_link else "4 a failed part takes no new grant",
                           not fault.parts & parts_of(grant),
                           f"{status['id']} at revision {status['revision']}, {when - fault.in_force:.2f} s "
                           f"into {fault}", run.stall(fault.begun, when) > when - start)


def plant_time_is_steady(run: Evidence, tally: Tally) -> None:
    reads = [read for read in run.lines["cluster"] if read["answer"].get("plant_us")
             and read["t"] - read["sent"] < 0.03 and run.had_quorum(read["sent"], read["t"])]
    for first, second in zip(reads, reads[1:]):
        step = (second["answer"]["plant_us"] - first["answer"]["plant_us"]) / 1e6 - (second["t"] - first["t"])
        tally.hold("4 no clock moves plant time", abs(step) < 0.08, f"by {step:.3f} s at {second['t']:.2f}")


def is_clear(status: Json, fault: Fault) -> bool:
    carriers = present(status) + status.get("fallbacks", [])
    return status["state"] not in LIVE or status["state"] != "displaced" and any(
        grant["phase"] == "active" and not fault.parts & parts_of(grant) for grant in carriers)


def repairs_take_two_seconds(run: Evidence, tally: Tally) -> None:
    for fault in run.faults:
        if not (fault.parts and fault.plan["hard"] and fault.plan["hold"] > 2.5):
            continue
        start = run.heard_of(fault)
        for chain in run.chains:
            story = run.story(chain, start, fault.until)
            if not story or story[0]["t"] > start or is_clear(story[0], fault) or not present(story[0]):
                continue
            # A client's put starts a new installation, so the clock stops there.
            story = story[:1 + next((i for i, s in enumerate(story) if i and s["changed"]["by"] != "cluster"
                                     and s["spec"] != story[0]["spec"]), len(story))]
            unclear = [i for i, status in enumerate(story) if not is_clear(status, fault)
                       and status["spec"] == story[0]["spec"]
                       and (status["state"] == "displaced" or any(fault.parts & parts_of(g) for g in present(status)))]
            if not unclear:
                continue
            took = (story[unclear[-1] + 1]["t"] if unclear[-1] + 1 < len(story) else fault.until) - start
            took -= sum(stage.get("startup_us", 0) for stage in story[0]["spec"]["stages"]) / 1e6
            tally.measure("seconds until running or revoked", took)
            tally.hold("6 running or revoked within 2 s", took <= 2, f"{chain} took {took:.2f} s after {fault}, from "
                       f"revision {story[0]['revision']}", run.stall(start, start + took) > took - 2)


def healthy_chains_stay(run: Evidence, tally: Tally) -> None:
    for before, status in run.steps:
        if before and status["state"] != before["state"] and status["state"] in ("displaced", "revoked"):
            if status["state"] == "displaced" and run.was_deaf(status["t"], status["t"]) \
                    and all(grant["phase"] == "installing" for grant in present(status)):
                continue  # it has yet to start, and an agent on its path cannot be told
            path = {part for grant in before["grants"] + status["grants"] for part in parts_of(grant)}
            when = run.decided_at(status)
            stall = run.stall_on(path, when - (NOTICED_S if status["state"] == "displaced" else 2), when)
            tally.hold(f"6 no healthy chain is {status['state']}",
                       run.touching(status["id"], status["t"] - 0.01, status["t"]),
                       f"{status['id']} at revision {status['revision']}: {status.get('message')}",
                       stall >= (PATIENCE_S if status["state"] == "displaced" else 0.75))


def is_twin(one: Json, other: Json) -> bool:
    """Whether any grant for `other` would carry `one`."""
    return all(one.get(key) == other.get(key) for key in ("source", "sink", "stages", "period_us", "deadline_us")) \
        and bool(one["bytes"] <= other["bytes"])


def room_goes_to_the_right_chain(run: Evidence, tally: Tally) -> None:
    granted = list(new_grants(run))
    for before, lost in run.steps:
        if not (before and before["state"] == "displaced" and lost["state"] == "revoked"):
            continue
        faults = [f for f in run.touching(lost["id"], lost["t"], lost["t"]) if f.plan["hard"] and lost["t"] < f.until]
        if not faults:
            continue
        reported = next(status for status in run.story(lost["id"], faults[0].begun, lost["t"])
                        if status["state"] == "displaced")
        thieves = []
        for status, grant in granted:
            if not faults[0].begun < status["t"] or status["revision"] > lost["revision"]:
                continue
            spec, then = grant.get("spec", status["spec"]), run.status_at(status["id"], lost["revision"], "revision")
            earlier = run.status_at(status["id"], status["revision"] - 1, "revision")
            newcomer = status["revision"] > reported["revision"] and (
                status["changed"]["by"] != "cluster" or not earlier or earlier["state"] not in LIVE)
            lower = status["state"] == "displaced" and spec.get("priority", 5) < lost["spec"].get("priority", 5)
            if (newcomer or lower) and status["id"] != lost["id"] and is_twin(lost["spec"], spec) and then \
                    and any(g["id"] == grant["id"] and g["phase"] != "draining" for g in then["grants"]) \
                    and not any(fault.parts & parts_of(grant) for fault in faults) \
                    and not cordoned(run, grant, lost["t"]):
                thieves.append(f"{'newcomer' if newcomer else 'lower'} {status['id']} at {status['revision']}")
        tally.hold("6 no newcomer or lower priority has a revoked chain's room", not thieves,
                   f"{lost['id']} was revoked at revision {lost['revision']} after {faults[0]}: {thieves}")


def cordoned(run: Evidence, grant: Json, when: float) -> bool:
    return any(call["act"] == "drain" and call["body"] and call["body"]["action"] == "drain"
               and call["sent"] < when < call["t"] + 4 and call["body"]["nodes"][0] in parts_of(grant)
               for call in run.lines["call"])


def waiting_chains_get_free_room(run: Evidence, tally: Tally) -> None:
    for call in run.lines["call"]:
        if call["act"] == "probe" and call["code"] in (200, 409):
            status = run.chains[call["body"]["id"].removesuffix("-probe")][-1]
            waits = status["state"] == "revoked" or status.get("protection_missing") or status.get("standby_missing")
            tally.hold("readmit: a chain comes back when there is room" if status["state"] == "revoked" else
                       "7 protection comes back when there is room", call["code"] == 409 or not waits,
                       f"{status['id']} waits since revision {status['revision']}, but a copy of it would be admitted")


def readmission_goes_by_priority(run: Evidence, tally: Tally) -> None:
    waiting: dict[str, Json] = {}
    for status in run.statuses:
        spec, was_waiting = status["spec"], waiting.pop(status["id"], None)
        if status["state"] == "revoked" and spec.get("readmit") and "next" not in status:
            waiting[status["id"]] = was_waiting or status
        elif was_waiting and status["state"] == "admitted" and status["changed"]["by"] == "cluster":
            passed = [name for name, other in waiting.items() if is_twin(other["spec"], spec)
                      and other["spec"].get("priority", 5) > spec.get("priority", 5)
                      and not other["spec"].keys() & {"protection", "standby"}]
            tally.hold("readmit: the higher priority comes first", not passed,
                       f"{status['id']} at revision {status['revision']} passed {passed}")
