"""Holds a run's record against every promise. Exits with 1 if one was broken."""
import json
import sys
from pathlib import Path

import judge_books
import judge_delivery
import judge_failures
import judge_order
import judge_programs
import judge_timed
from evidence import Evidence, Tally

JUDGES = [
    judge_order.answers_are_saved, judge_order.changes_have_a_cause, judge_order.streams_agree,
    judge_order.reads_are_linearizable, judge_books.nothing_is_overbooked, judge_books.ledgers_are_proven,
    judge_failures.no_grant_in_doubt, judge_failures.plant_time_is_steady, judge_failures.repairs_take_two_seconds,
    judge_failures.healthy_chains_stay, judge_failures.room_goes_to_the_right_chain,
    judge_failures.waiting_chains_get_free_room, judge_failures.readmission_goes_by_priority,
    judge_delivery.healthy_chains_deliver,
    judge_delivery.protection_holds, judge_delivery.statuses_tell_what_is_exposed,
    judge_timed.timed_changes_happen_on_time, judge_timed.history_is_whole, judge_programs.payloads_are_true,
    judge_programs.sinks_hear_each_period, judge_programs.timed_switches_are_exact,
]


def judge(run: Evidence) -> Tally:
    tally = Tally()
    for each in JUDGES:
        each(run, tally)
    return tally


def main(folder: Path) -> int:
    run = Evidence(folder)
    tally = judge(run)
    totals = {"faults": len(run.faults), "calls": len(run.lines["call"]), "revisions": len(run.statuses),
              "longest stall of a core": round(run.stall(0, 1e12, ("core",)), 3),
              "longest sync": round(run.stall(0, 1e12, ("disk",)), 3)} | tally.worst
    (folder / "verdicts.json").write_text(json.dumps({"totals": totals, **vars(tally)}, indent=1))
    print(folder, totals, f"\n{'CHECKED':>9} {'BROKEN':>6} {'STALLED':>7}  RULE")
    for rule, count in sorted(tally.checked.items()):
        print(f"{count:9} {len(tally.violations.get(rule, [])):6} {len(tally.stalled.get(rule, [])):7}  {rule}")
    for rule, texts in tally.violations.items():
        print(*(f"BROKEN {rule}: {text[:400]}" for text in texts[:4]), sep="\n")
    return 1 if tally.violations else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
