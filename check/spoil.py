"""Shows that the judges find violations: spoils a copy of a run's record in many ways, one at a time."""
import sys
from pathlib import Path
from typing import Callable

from evidence import Evidence, Tally, parts_of, present
from judge_failures import is_clear
from tape import Json
from verdicts import judge

FAR_OFF = "2100-01-01T00:00:00Z"


def statuses(run: Evidence, state: str) -> list[Json]:
    return [line["status"] for line in run.lines["status"] if line["status"]["state"] == state]


def forget_an_admission(run: Evidence) -> None:
    next(c for c in run.lines["call"] if c["act"] in ("add", "move") and c["code"] == 200)["answer"]["revision"] += 1


def lose_a_chain(run: Evidence) -> None:
    run.lines["last_ledger"][0]["answer"]["chains"].pop(0)


def admit_a_refused_chain(run: Evidence) -> None:
    for call in run.lines["call"]:
        call["code"] = 409 if call["act"] == "load" else call["code"]


def take_a_lane_too_many(run: Evidence) -> None:
    next(hop for hop in statuses(run, "running")[0]["grants"][0]["hops"] if "node" in hop)["runs"][0][2] = 3


def overdraw_the_reserve(run: Evidence) -> None:
    next(s for s in statuses(run, "running") if s.get("fallbacks"))["fallbacks"][0]["hops"][-1]["runs"][0][2] = 10**6


def overfill_memory(run: Evidence) -> None:
    statuses(run, "running")[0]["spec"]["stages"][0]["memory_mb"] = 5000


def skip_a_revision(run: Evidence) -> None:
    del run.lines["streamed"][100]


def read_stale(run: Evidence) -> None:
    read = next(r for r in reversed(run.lines["read"]) if r["code"] == 200 and r["answer"]["state"] != "admitted")
    read["answer"] = run.chains[read["answer"]["id"]][0]


def answer_without_quorum(run: Evidence) -> None:
    fault = run.without_quorum()[0]
    call = next(c for c in run.lines["call"] if c["act"] in ("add", "move") and c["code"] == 200)
    for attempt in run.calls[call["key"]]:
        attempt["sent"], attempt["t"] = fault.in_force + 0.1, fault.in_force + 0.2


def move_plant_time(run: Evidence) -> None:
    for read in run.lines["cluster"][10:]:
        read["answer"]["plant_us"] = (read["answer"]["plant_us"] or 0) + 500000


def deliver_late(run: Evidence) -> None:
    for i, read in enumerate(run.lines["delivery"]):
        for chain in read["answer"]["chains"]:
            chain["missed"]["jitter"] += i


def lose_cycles(run: Evidence) -> None:
    for i, read in enumerate(run.lines["delivery"]):
        for chain in read["answer"]["chains"]:
            chain["missed"]["lost"] += 5 * i


def repair_slowly(run: Evidence) -> None:
    for fault in run.faults:
        for line in run.lines["status"]:
            if fault.begun < line["t"] < fault.until and is_clear(line["status"], fault):
                line["status"]["state"] = "displaced"


def give_the_room_to(run: Evidence, thief: Json) -> None:
    """Turns the revision before each revocation into a twin's, on a healthy path."""
    for before, lost in run.steps:
        if before and before["state"] == "displaced" and lost["state"] == "revoked" \
                and before["revision"] < lost["revision"] - 1:
            failed = set().union(*(fault.parts for fault in run.touching(lost["id"], lost["t"], lost["t"])))
            grant = next((g for s in run.statuses for g in present(s) if not failed & parts_of(g)), None)
            line = next(line for line in run.lines["status"] if line["status"]["revision"] == lost["revision"] - 1)
            line["status"] = {"id": f"thief{lost['revision']}", "revision": lost["revision"] - 1,
                              "spec": lost["spec"] | {"priority": 0}, "grants": [grant] if grant else [], **thief}


def favour_a_newcomer(run: Evidence) -> None:
    give_the_room_to(run, {"state": "admitted", "changed": {"by": "admin", "at": FAR_OFF}})


def favour_a_lower_priority(run: Evidence) -> None:
    give_the_room_to(run, {"state": "displaced", "changed": {"by": "cluster", "at": FAR_OFF}})


def switch_early(run: Evidence) -> None:
    for call in run.lines["call"]:
        for result in call["answer"].get("results", []):
            result.get("next", {})["at"] = FAR_OFF


def forget_history(run: Evidence) -> None:
    del run.lines["history"][0]["answer"]["entries"][:20]


def corrupt_a_result(run: Evidence) -> None:
    next(result for result in run.lines["result"] if result["content"])["content"] = None


def repeat_a_result(run: Evidence) -> None:
    run.lines["result"].append(next(result for result in run.lines["result"] if result["content"]))


SPOILERS: list[tuple[Callable[[Evidence], None], str]] = [
    (forget_an_admission, "1 an answer"), (lose_a_chain, "1 the ledger"), (admit_a_refused_chain, "1 a change"),
    (take_a_lane_too_many, "2 every"), (overdraw_the_reserve, "2 every"), (overfill_memory, "2 every"),
    (skip_a_revision, "3 every stream"), (read_stale, "3 a read"), (answer_without_quorum, "4 nothing"),
    (move_plant_time, "4 no clock"), (deliver_late, "5 on time"), (lose_cycles, "6 a healthy chain"),
    (repair_slowly, "6 running or revoked"), (favour_a_newcomer, "6 no newcomer"),
    (favour_a_lower_priority, "6 no newcomer"), (lose_cycles, "7 the gap"), (switch_early, "timed: not early"),
    (forget_history, "history: each change"),
]
OF_PROGRAMS: list[tuple[Callable[[Evidence], None], str]] = [
    (corrupt_a_result, "programs: a result is"), (repeat_a_result, "programs: results come")]


def count(tally: Tally, rule: str) -> int:
    return sum(len(texts) for name, texts in tally.violations.items() if name.startswith(rule))


def main(folder: Path) -> int:
    original, missed = Evidence(folder), 0
    before = judge(original)
    for spoil, rule in OF_PROGRAMS if original.setup["attached"] else SPOILERS:
        run = Evidence(folder)
        spoil(run)
        run.arrange()
        found = count(judge(run), rule) > count(before, rule)
        missed += not found
        print(f"{'found ' if found else 'MISSED'}  {spoil.__name__}: {rule}", flush=True)
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
