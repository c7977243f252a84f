"""Promises 5 and 7, and the last sentence of 6: what the sinks counted."""
import itertools
from collections import Counter

from evidence import Evidence, Tally, parts_of, present
from tape import Json

COUNTED_S = 1.2  # a miss is counted this long after its release, at the latest


def samples(run: Evidence) -> list[Json]:
    """Reads that do not overlap, and in which every agent answered."""
    kept: list[Json] = []
    for read in run.lines["delivery"]:
        if not read["answer"].get("unheard_agents") and (not kept or read["sent"] > kept[-1]["t"]):
            kept.append(read | {"counts": {chain["id"]: chain for chain in read["answer"]["chains"]}})
    return kept


def dropped(counts: Json) -> int:
    return int(sum(counts["missed"].values()) - counts["missed"]["jitter"])


def period_s(run: Evidence, status: Json) -> float:
    return float(status["spec"].get("period_us", run.setup["plant"]["cycle_us"]) / 1e6)


def healthy_chains_deliver(run: Evidence, tally: Tally) -> None:
    total: Counter[str] = Counter()
    for first, second in itertools.pairwise(samples(run)):
        start, end = first["sent"] - COUNTED_S, second["t"]
        restarted = any(f.plan["act"] in ("kill", "upgrade") and f.overlaps(start, end) for f in run.faults)
        for chain in first["counts"].keys() & second["counts"].keys():
            old, new, story = first["counts"][chain], second["counts"][chain], run.story(chain, start, end)
            if not story or story[0]["state"] == "retired" and len(story) == 1:
                continue
            tally.hold("5 a sink's good cycles never fall", new["on_time"] >= old["on_time"],
                       f"{chain} from {old['on_time']} to {new['on_time']} at {end:.2f}")
            if any(s["state"] not in ("running", "admitted") for s in story) or run.touching(chain, start, end) \
                    or story[0]["spec"].get("attached"):
                continue
            tally.hold("6 a healthy chain loses no cycle", dropped(new) <= dropped(old),
                       f"{chain} at {end:.2f}, revisions {[s['revision'] for s in story]}: {old['missed']} then "
                       f"{new['missed']}", run.stall(start, end, ("core",)) > 0.2)
            total.update(cycles=new["cycles"] - old["cycles"], late=new["missed"]["jitter"] - old["missed"]["jitter"])
            if all(s["state"] == "running" for s in story) and second["sent"] - first["t"] > 0.3 and not restarted \
                    and story[0]["t"] < start and run.setup["traffic"] == 1:
                tally.hold("5 a running chain delivers", new["on_time"] > old["on_time"], f"{chain} at {end:.2f}",
                           run.stall(start, end) > 0.2)
    tally.checked["5 cycles on healthy paths"] += total["cycles"]
    tally.checked["5 of those, late"] += total["late"]
    tally.hold("5 on time in 99.9%", total["late"] * 1000 <= total["cycles"], str(total))


def protection_holds(run: Evidence, tally: Tally) -> None:
    reads = samples(run)
    for fault in run.faults:
        part = fault.plan["nodes"] + fault.plan["links"]
        if len(part) != 1 or not fault.plan["hard"] or fault.plan["hold"] < 2.5:
            continue
        first = next((read for read in reversed(reads) if read["t"] < fault.begun), None)
        second = next((read for read in reads if read["sent"] > fault.in_force + 2.5), None)
        for chain in run.chains:
            status = run.status_at(chain, fault.begun)
            if not status or status["state"] != "running" or "gap_us" not in status or status["t"] > fault.begun - 0.1 \
                    or any(part[0] in parts for parts in status["exposed"].values()) \
                    or not any(part[0] in parts_of(grant) for grant in present(status)):
                continue
            story = run.story(chain, fault.begun, second["t"] if second else fault.until)
            where = f"{chain} of revision {status['revision']}, after {fault}"
            if any(later["spec"] != status["spec"] or later["state"] == "retired" for later in story):
                continue
            tally.hold("7 a protected chain is not revoked", all(s["state"] != "revoked" for s in story), where,
                       run.stall(fault.begun, fault.until, ("core",)) > 0.75)
            if first and second and chain in first["counts"] and chain in second["counts"]:
                gap = (dropped(second["counts"][chain]) - dropped(first["counts"][chain])) * period_s(run, status)
                # The manual allows a link that fails one way 44 ms more.
                excess = gap - status["gap_us"] / 1e6 - 0.044 * (fault.plan["scene"] == "one_way")
                tally.hold("7 the gap is at most gap_us", excess < 1e-6,
                           f"{where}: {gap * 1000:.0f} ms for a stated {status['gap_us'] / 1000:.0f}",
                           run.stall(fault.begun - 0.2, fault.begun + 0.3, ("core",)) > excess / 2)


def statuses_tell_what_is_exposed(run: Evidence, tally: Tally) -> None:
    for status in run.statuses:
        if status["state"] == "running" and "exposed" in status and not status.get("protection_missing"):
            ways = [parts_of(grant) for grant in present(status)]
            covered = {part for fallback in status.get("fallbacks", []) if not fallback.get("upcoming")
                       for parts in fallback["covers"].values() for part in parts}
            hidden = set.intersection(*ways) - covered - {p for parts in status["exposed"].values() for p in parts}
            tally.hold("7 a status says what is exposed", not hidden, f"revision {status['revision']}: {hidden}")
