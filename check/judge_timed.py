"""Changeovers at a set time, and the history."""
from collections import Counter

from evidence import Evidence, Tally, unix
from judge_order import statuses_in


def timed_changes_happen_on_time(run: Evidence, tally: Tally) -> None:
    last = max((read["t"] for read in run.lines["last_ledger"]), default=0)
    for key, attempts in run.calls.items():
        call = next((call for call in attempts if call["act"] == "timed" and call["code"] == 200), None)
        answers = [status for status in statuses_in(call) if "next" in status] if call else []
        if not answers or run.wall_clock_stepped(attempts[0]["sent"], attempts[-1]["t"]):
            continue
        tally.hold("timed: all switch together", len({status["next"]["at_us"] for status in answers}) == 1, key)
        asked, due = attempts[-1]["t"], unix(answers[0]["next"]["at"])
        for answer in answers:
            end = next((status for status in run.chains[answer["id"]] if status["revision"] > answer["revision"]
                        and status.get("next", {}).get("at_us") != answer["next"]["at_us"]), None)
            where = f"{answer['id']} of {key}, ended at revision {end and end['revision']}"
            cause = run.calls.get(end["changed"].get("message", ""), []) if end else []
            if end and cause and cause[0]["key"] != key and (
                    cause[0]["act"] == "cancel" or end["state"] == "retired"
                    or end["spec"] == answer["next"].get("spec")):
                tally.hold("timed: only an accepted call ends it", any(c["code"] == 200 for c in cause), where)
                continue
            made = end and (end["state"] == "retired" if answer["next"]["change"] == "retire"
                            else end["spec"] == answer["next"].get("spec", answer["spec"]))
            tally.hold("timed: the change is made", made or not end and due > last, where)
            if end and made:
                if answer["next"]["change"] != "retire" and due > asked + 1.2 and not any(
                        fault.overlaps(asked, due) for fault in run.faults):
                    tally.hold("timed: on a healthy plant it is ready", any(
                        s.get("next", {}).get("ready") for s in run.story(answer["id"], asked, due)), where)
                tally.hold("timed: not early", end["t"] > due - 0.08, f"{where}, {due - end['t']:.3f} s early")
                if run.had_quorum(due, end["t"]):
                    tally.hold("timed: the ledger follows within 2 s", end["t"] < due + 2,
                               f"{where}, {end['t'] - due:.2f} s late", run.stall(due, end["t"]) > 0.5)


def history_is_whole(run: Evidence, tally: Tally) -> None:
    reads = [read["answer"] for read in run.lines["history"] if read["code"] == 200]
    tally.hold("history: every controller serves it", len(reads) == len(run.setup["controllers"]), f"{len(reads)} did")
    for other in reads[1:]:
        if other["revision"] == reads[0]["revision"]:
            tally.hold("history: every controller tells the same", other == reads[0],
                       str([entry for entry in other["entries"] if entry not in reads[0]["entries"]][:2]))
    if not reads or reads[0]["omitted"] or "complete_after" in reads[0]:
        return
    entries = reads[0]["entries"]
    told = Counter((entry.get("message"), entry.get("chain"), entry["kind"]) for entry in entries)
    for key, attempts in run.calls.items():
        call = attempts[-1]
        for status in statuses_in(call):
            if status["changed"].get("message") == key:
                kinds = {"timed": ["timed"], "cancel": ["cancelled"]}.get(call["act"], ["added", "changed", "retired"])
                tally.hold("history: each change is told once", sum(told[key, status["id"], k] for k in kinds) == 1,
                           f"{key}, {status['id']}")
        if call["code"] == 409 and call["act"] in ("add", "move", "room"):
            tally.hold("history: each refusal is told once", told[key, call["body"]["id"], "refused"] == 1, key)
    revoked = Counter(entry["chain"] for entry in entries if entry.get("state") == "revoked")
    happened = Counter(status["id"] for before, status in run.steps
                       if before and before["state"] != "revoked" and status["state"] == "revoked")
    for chain in happened | revoked:
        tally.hold("history: each revocation is told once", revoked[chain] == happened[chain],
                   f"{chain}: {happened[chain]} happened, {revoked[chain]} told")
