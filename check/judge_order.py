"""Promises 1 and 3: what was answered is saved, nothing changes without a cause, and everyone sees one order."""
import bisect
import itertools
from collections import Counter

from evidence import LIVE, Evidence, Tally
from tape import Json

DECIDED = (200, 400, 404, 409, 412)


def same(answer: Json, streamed: Json | None) -> bool:
    return streamed is not None and all(answer.get(key) == streamed.get(key) for key in (
        "id", "state", "revision", "spec", "grants", "fallbacks", "next"))


def statuses_in(call: Json) -> list[Json]:
    answers = call["answer"].get("results", [call["answer"]]) if "dry_run" not in call["path"] else []
    return [answer for answer in answers if call["code"] == 200 and "state" in answer]


def answers_are_saved(run: Evidence, tally: Tally) -> None:
    for key, attempts in run.calls.items():
        decided = [call for call in attempts if call["code"] in DECIDED]
        for call in decided:
            tally.hold("1 no good request is called bad", call["code"] != 400 or call["act"] == "timed",
                       f"{key}: {call['answer']}")
            for answer in statuses_in(call):
                tally.hold("1 an answer is in the ledger", same(answer, run.at_revision.get(answer["revision"])),
                           f"{key} was told revision {answer['revision']} of {answer['id']}")
        if len(decided) > 1 and "dry_run" not in decided[0]["path"]:
            outcomes = {(call["code"], call["answer"].get("reason"),
                         tuple(status["revision"] for status in statuses_in(call))) for call in decided}
            tally.hold("1 a key's first decision stands", len(outcomes) == 1, f"{key}: {outcomes}")
        if decided and decided[0]["act"] == "atomic" and decided[0]["code"] == 200:
            revisions = sorted(status["revision"] for status in statuses_in(decided[0])
                               if status["changed"].get("message") == key)
            tally.hold("3 an atomic changeover is consecutive",
                       all(b == a + 1 for a, b in itertools.pairwise(revisions)), f"{key}: {revisions}")


def changes_have_a_cause(run: Evidence, tally: Tally) -> None:
    for before, status in run.steps:
        where = f"{status['id']} at revision {status['revision']}"
        if status["state"] == "revoked":
            tally.hold("1 a revocation has a reason and frees the budget",
                       status.get("reason") and all(grant.get("upcoming") for grant in status["grants"]), where)
        retired = status["state"] == "retired" and not (before and before["state"] == "retired")
        came_back = before and before["state"] not in LIVE and status["state"] in LIVE
        if before and before["spec"] == status["spec"] and not retired and not came_back:
            continue
        if before and "next" in before and "next" not in status:
            continue  # judge_timed.py has these
        if before and came_back and before["state"] == "revoked" and status["changed"]["by"] == "cluster":
            # One with a timed change is admitted for that time, and keeps its reason until then.
            tally.hold("1 only a chain with readmit comes back",
                       before["spec"].get("readmit") or "next" in status and status.get("reason"), where)
            continue
        attempts = run.calls.get(status["changed"].get("message", ""), [])
        codes = [call["code"] for call in attempts if "dry_run" not in call["path"]]
        tally.hold("1 a change has an accepted call", 200 in codes or codes and codes[-1] not in DECIDED, where)


def streams_agree(run: Evidence, tally: Tally) -> None:
    digests: dict[int, str] = {}
    last: Counter[int] = Counter()
    for line in sorted(run.lines["streamed"] + run.lines["gone"], key=lambda line: float(line["t"])):
        controller, revision = line["controller"], line.get("revision", line.get("after"))
        if line["what"] == "streamed":
            tally.hold("3 every stream has each revision once, and the same",
                       revision == last[controller] + 1 and digests.setdefault(revision, line["digest"])
                       == line["digest"], f"controller {controller}, revision {revision} after {last[controller]}")
        last[controller] = revision


def reads_are_linearizable(run: Evidence, tally: Tally) -> None:
    known = sorted([(status["t"], status["revision"]) for status in run.statuses] + [
        (call["t"], status["revision"]) for call in run.lines["call"] for status in statuses_in(call)])
    highest = list(itertools.accumulate((revision for _, revision in known), max, initial=0))
    for read in run.lines["read"] + run.lines["ledger"] + run.lines["last_ledger"]:
        floor, answer = highest[bisect.bisect_left(known, (read["sent"], 0))], read["answer"]
        where = f"{read['path']} at controller {read['controller']}, after revision {floor}"
        if read["what"] == "read":
            least = run.status_at(read["path"].rpartition("/")[2], floor, "revision")
            tally.hold("3 a read is never stale", not least if read["code"] == 404 else
                       answer["revision"] >= (least["revision"] if least else 0)
                       and same(answer, run.at_revision.get(answer["revision"])), where)
            continue
        listed = {status["id"]: status for status in answer["chains"]}
        folded = {chain: status for chain in run.chains
                  if (status := run.status_at(chain, answer["revision"], "revision"))}
        wrong = [chain for chain in listed.keys() | folded.keys() if not (
            same(listed[chain], folded.get(chain)) if chain in listed else folded[chain]["state"] == "retired")]
        tally.hold("1 the ledger is the sum of its revisions", answer["revision"] >= floor and not wrong,
                   f"{where}: {wrong[:5]}")
    tally.hold("1 every controller answers at the end", len(run.lines["last_ledger"]) == len(run.setup["controllers"]),
               f"{len(run.lines['last_ledger'])} did")
    tally.hold("1 the cluster came up and took chains", run.statuses, "no revision was seen")
    tally.hold("1 no process dies by itself", not run.lines["died"], str(run.lines["died"]))
