"""What attached programs sent and got."""
import itertools
from collections import defaultdict

from evidence import Evidence, Tally
from tape import Json

WAKING_US = 20000
LEAVING_S = 4


def results_by_stay(run: Evidence) -> list[list[Json]]:
    """Each sink's results, cut where its process began anew."""
    stays: dict[str, list[list[Json]]] = defaultdict(list)
    for line in sorted(run.lines["result"] + run.lines["attached"], key=lambda line: float(line["t"])):
        if line["what"] == "result":
            stays[line["chain"]][-1].append(line)
        elif line["part"] == "sink":
            stays[line["name"]].append([])
    return [stay for each in stays.values() for stay in each]


def payloads_are_true(run: Evidence, tally: Tally) -> None:
    sent = {(turn["chain"], turn["instance"], turn["content"][0]) for turn in run.lines["turn"] if turn["stage"] == 0}
    stages = {spec["id"]: len(spec["stages"]) for spec in run.setup["attached"]}
    for turn in run.lines["turn"]:
        tally.hold("programs: a stage gets its own frame, whole",
                   turn["content"] and turn["content"][1] == turn["stage"] - 1, str(turn))
    for result in run.lines["result"]:
        if not result["cause"]:
            content = result["content"]
            tally.hold("programs: a result is what the source sent, through every stage",
                       content and content[1] == stages[result["chain"]]
                       and ((result["chain"], result["instance"], content[0]) in sent
                            or run.touching(result["chain"], result["t"], result["t"])), str(result))


def sinks_hear_each_period(run: Evidence, tally: Tally) -> None:
    period = run.setup["plant"]["cycle_us"]
    for stay in results_by_stay(run):
        for before, result in itertools.pairwise(stay):
            chain, end, step = result["chain"], result["t"], result["instance"] - before["instance"]
            start = before["t"] - before["age_us"] / 1e6
            tally.hold("programs: results come in order, and once", step > 0, str(result))
            if run.touching(chain, start, end) or any(s["state"] not in ("running", "admitted")
                                                      for s in run.story(chain, start - 1, end)) \
                    or any(f.plan["scene"] == "program" and f.overlaps(start, end) for f in run.faults):
                continue
            stall = run.stall(start, end, ("core",))
            faint = [fault for fault in run.faults if "faint" in fault.plan and fault.overlaps(start, end, after=1)]
            if faint:
                if result["cause"] and end > faint[0].in_force + LEAVING_S:
                    tally.hold("5 real frames leave a bad link, or the status names it",
                               any("degraded" in status for status in run.story(chain, start - 1, end + LEAVING_S)),
                               str(result), stall > 0.015)
                continue
            tally.hold("programs: a sink hears of every period", step < 2 * period + 1, f"{step} us before {result}")
            tally.hold("programs: a healthy chain loses no result", not result["cause"], str(result), stall > 0.015)
            tally.hold("programs: a result comes by its deadline", result["late_us"] < WAKING_US, str(result),
                       stall > 0.015)


def timed_switches_are_exact(run: Evidence, tally: Tally) -> None:
    for before, status in run.steps:
        if not (before and "next" in before and "next" not in status and status["spec"].get("attached")
                and status["spec"] == before["next"].get("spec") != before["spec"]):
            continue
        if not before["next"]["ready"] and run.was_deaf(status["t"], status["t"]):
            continue
        at = before["next"]["at_us"]
        for result in run.lines["result"]:
            if result["chain"] == status["id"] and result["content"] and abs(result["instance"] - at) < 300000:
                new = result["content"][0] == status["spec"]["bytes"]
                superseded = result["content"][0] > status["spec"]["bytes"]
                tally.hold("timed: the old spec runs before the instant, and the new one from it on",
                           new == (result["instance"] >= at) or superseded and not new,
                           f"revision {status['revision']} at {at}: {result}")
