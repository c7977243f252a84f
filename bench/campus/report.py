"""Checks the records of a run against the promises, and says where the time went."""
import argparse
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from itertools import pairwise
from typing import Any

from layout import Json, Layout, load

LAPSE_S = 0.5
DROUGHT_S = 20
QUIET, STARVED = 0.02, 0.4  # shares of a second that a machine loses to other tenants
Window = tuple[float, float]


def spread(values: Iterable[float], form: str = ".2f", shares: tuple[float, ...] = (0.5, 0.9, 1)) -> str:
    ordered = sorted(values)
    return " / ".join(format(ordered[min(len(ordered) - 1, int(len(ordered) * share))], form)
                      for share in shares) if ordered else "-"


def most(counts: Mapping[str, Any], number: int, form: str = "") -> str:
    return ", ".join(f"{name} {count:{form}}" for name, count in Counter(counts).most_common(number))


def total(counts: Iterable[Mapping[str, Any]]) -> Counter[str]:
    return sum((Counter[str](one) for one in counts), Counter[str]())


def share_of(column: int, before: Json, after: Json) -> float:
    return float(after["ticks"][column] - before["ticks"][column]) / max(1, sum(after["ticks"]) - sum(before["ticks"]))


def usage(machine: Json, begin: float, end: float) -> Json:
    rows = machine["rows"]
    times = [row["at"] for row in rows]
    first = min(max(bisect_left(times, begin) - 1, 0), len(rows) - 2)
    before, after = rows[first], rows[max(first + 1, min(bisect_left(times, end), len(rows) - 1))]
    seconds = after["at"] - before["at"]

    def rates(key: str, unit: float) -> dict[str, float]:
        return {name: (count - before[key].get(name, 0)) * unit / seconds for name, count in after[key].items()}

    threads = rates("threads", 1e-3)
    busy = sum(share_of(column, before, after) for column in (0, 1, 2, 5, 6))
    stalls = [[ms for at, ms in core if begin <= at < end] for core in machine["stalls"]]
    return {"busy": busy, "stolen": share_of(7, before, after), "waited": rates("waited", 1e-3),
            "network": rates("network", 1),
            "threads": threads | {"not ours": max(0, busy * machine["cores"] - sum(threads.values()))},
            "mbit": (after["bytes"] - before["bytes"]) * 8e-6 / seconds,
            "packets": (after["packets"] - before["packets"]) / seconds,
            "disk": (after["disk_ms"] - before["disk_ms"]) / 1e3 / seconds,
            "stalled": sum(map(sum, stalls)) / 1e3 / len(stalls) / (end - begin),
            "longest stall": max(max(core, default=0) for core in stalls)}


class Phase:
    def __init__(self, layout: Layout, options: argparse.Namespace, name: str):
        self.layout = layout
        self.record: Json = load(next(options.results.rglob(f"{name}.client.gz")))
        self.start: float = self.record["start"]
        self.events: list[tuple[float, Json]] = self.record["events"]
        self.machines: list[Json] = [load(path) for path in options.results.rglob(f"{name}.*.machine.gz")]
        self.machines.sort(key=lambda machine: int(machine["index"]))
        # By machine and second, the share of its time that it lost to other tenants.
        self.stolen = {(machine["index"], int(after["at"])): share_of(7, before, after)
                       for machine in self.machines for before, after in pairwise(machine["rows"])}
        self.faults = layout.faults if name == "changes" else []
        self.troubled = [(self.start + fault["at"] - 1, self.start + fault["at"] + fault["for"] + 10)
                         for fault in self.faults]

    def is_calm(self, at: float) -> bool:
        return not any(begin <= at < end for begin, end in self.troubled)

    def print_usage(self, begin: float, end: float) -> None:
        agents = []
        for machine in self.machines:
            used = usage(machine, begin, end)
            if machine["index"] >= len(self.layout.controllers):
                agents.append(used)
                continue
            print(f"    controller {machine['index']}: {used['busy']:.0%} busy, {used['stolen']:.0%} stolen, disk",
                  f"{used['disk']:.0%}, {used['mbit']:.0f} Mbit/s; cores:", most(used["threads"], 7, ".2f"))
            print("      waiting for a core:", most(used["waited"], 3, ".2f") + "; a second:",
                  most(used["network"], 6, ".0f"))
        forms = {"busy": ".0%", "stolen": ".0%", "stalled": ".1%", "longest stall": "", "mbit": ".0f", "packets": ".0f"}
        print("    agents' machines:", "; ".join(f"{key} {spread((used[key] for used in agents), form)}"
                                                 for key, form in forms.items()))
        print("    their cores in all:", most(total(used["threads"] for used in agents), 8, ".1f"))

    def print_controllers(self) -> None:
        reads, statuses = self.record["reads"], self.record["statuses"]
        answers = sorted([self.start, self.record["until"]] + [end for _, end in reads])
        print("  lapses (at, s):", [(round(begin - self.start, 1), round(end - begin, 2))
                                    for begin, end in pairwise(answers) if end - begin > LAPSE_S])
        print("  a read with no fault, ms, 50% / 99% / last:",
              spread((1e3 * (end - begin) for begin, end in reads if self.is_calm(begin)), ".1f", (0.5, 0.99, 1)))
        terms = {status["term"]: round(status["at"] - self.start) for status in reversed(statuses)}
        print("  terms (term, from):", sorted(terms.items()))
        for status in statuses[-1:]:
            print("  at the end:", status["chains"], status["agents"], most(+Counter(status["counters"]), 20))
            print("  attention:", [need["message"][:200] for need in status["attention"]])
        print("  ledgers differed:", max((status["counters"]["ledgers_differed"] for status in statuses), default=0),
              "failed checks:", max((status["counters"]["failed_checks"] for status in statuses), default=0))

    def print_start(self) -> None:
        statuses, agents = self.record["statuses"], len(self.layout.agents)
        for share in (0.5, 0.9, 1):
            print(f"  {share:.0%} of {agents} agents healthy after", next((
                round(status["at"] - self.start, 1) for status in statuses
                if status["agents"].get("healthy", 0) >= share * agents), "never"))
        healthy = [status["agents"].get("healthy", 0) for status in statuses]
        print("  fewest from then on:", min(healthy[healthy.index(agents):]) if agents in healthy else "-")

    def print_load(self) -> None:
        reached: dict[str, dict[str, float]] = defaultdict(dict)
        for at, event in self.events:
            for kind in ["", " attached"][:1 + event["attached"]]:
                reached[event["state"] + kind].setdefault(event["id"], at - self.start)
        for state, times in reached.items():
            print(f"  {len(times)} {state} after {spread(times.values())} s")
        if running := sorted(reached["running"].values()):
            self.print_usage(self.start, self.start + running[len(running) * 9 // 10])

    def print_fault(self, fault: Json, gaps: dict[str, list[Window]]) -> None:
        at = self.start + fault["at"]
        chains = {status["id"]: status for status in self.record["first"]}
        chains |= {event["id"]: event for then, event in self.events if then < at}
        running = {chain for chain, status in chains.items() if status["state"] == "running"}
        dead = {part for key in ("paused", "then_paused", "switches") for part in fault.get(key, [])}
        hit = {chain for chain in running if dead.intersection(chains[chain]["nodes"])}
        meanwhile = [(then - at, event) for then, event in self.events if at <= then < at + fault["for"]]
        out: dict[str, float] = {}
        settled: dict[str, tuple[float, Json]] = {}
        for took, event in (pair for pair in meanwhile if pair[1]["id"] in hit):
            if event["state"] in ("displaced", "revoked"):
                out.setdefault(event["id"], took)
            if event["id"] in out and event["state"] in ("running", "revoked", "retired"):
                settled.setdefault(event["id"], (took, event))
        others = {event["id"] for _, event in meanwhile if event["state"] == "displaced"} - hit
        ends = {state: [took for took, event in settled.values() if event["state"] == state]
                for state in ("running", "revoked")}
        print(f"\n  {fault['name']}, at {fault['at']:.0f} s: {len(hit)} chains on it, {len(out)} out,",
              f"{len(out.keys() - settled.keys())} unsettled,", sum(took > 2 for took, _ in settled.values()),
              f"settled after 2 s; {len(others)} others displaced meanwhile")
        print(f"    displaced {spread(out.values())};",
              "; ".join(f"{len(times)} {state} {spread(times)}" for state, times in ends.items()))
        revoked = [event for _, event in settled.values() if event["state"] == "revoked"]
        print("    revoked:", most(Counter(event["reason"] for event in revoked), 4),
              [event["message"] for event in revoked[:2]])
        print("    last:", [(event["id"], event["state"], round(took, 2))
                            for took, event in sorted(settled.values(), key=lambda one: -one[0])[:4]])
        print("    gaps at the real sinks of those that ran again, s:", spread(
            max((end - begin for begin, end in gaps.get(chain, []) if begin < at + 2 and end > at), default=0)
            for chain, (_, event) in settled.items() if event["attached"] and event["state"] == "running"))
        times = sorted(took for took, _ in settled.values())
        self.print_usage(at, at + (times[len(times) * 9 // 10] if times else 2))

    def print_noise(self) -> None:
        states = {status["id"]: status["state"] for status in self.record["first"]}
        machine_of = {agent["node"]: agent["machine"] for agent in self.layout.agents}
        alarms: Counter[str] = Counter()
        for at, event in self.events:
            if self.is_calm(at) and states.get(event["id"]) != event["state"] in ("displaced", "revoked"):
                named = [machine_of[word] for word in event["message"].split()[:6] if word in machine_of]
                stolen = max((self.stolen.get((machine, int(at) + step), 0) for machine in named
                              for step in (-1, 0, 1)), default=0)
                alarms[f"{event['state']} for " + ("another part" if not named else "a server" if stolen < STARVED
                                                   else "a server on a starved machine")] += 1
            states[event["id"]] = event["state"]
        print(f"  {len(self.events)} revisions. With no fault:", dict(alarms))
        for kind in ("real", "simulated"):
            for is_calm in (True, False):
                counts = total(row[kind] for before, row in pairwise(self.record["counts"])
                               if self.is_calm((before["at"] + row["at"]) / 2) == is_calm)
                if cycles := counts.pop("cycles", 0):
                    print(f"  {kind} frames, {'no fault' if is_calm else 'in faults'}:",
                          f"{1 - counts.total() / cycles:.4%} of {cycles} on time;", most(counts, 8))

    def print_droughts(self, sinks: list[Json]) -> None:
        """Times in which a chain that was not revoked or retired gave its sinks no result."""
        ends = defaultdict(list)
        for at, event in self.events:
            if event["state"] in ("revoked", "retired"):
                ends[event["id"]].append(at)
        over = {status["id"] for status in self.record["first"] if status["state"] == "revoked"}
        spans = defaultdict(list)
        for row in (row for machine in sinks for row in machine["rows"] if row[1] == "span" and row[2] not in over):
            spans[row[2]].append((int(row[5]) / 1e6, int(row[6]) / 1e6))
        droughts = [(round(end - begin), chain) for chain, own in spans.items()
                    for (_, begin), (end, _) in pairwise(sorted(own) + [(self.record["until"], 0)])
                    if end - begin > DROUGHT_S and end > self.start
                    and not any(begin - 1 < at < end for at in ends[chain])]
        print(f"  no result for {DROUGHT_S} s: {len(droughts)} times", *sorted(droughts, reverse=True)[:6])

    def print_heard(self, sinks: list[Json]) -> None:
        heard: dict[int, Counter[str]] = defaultdict(Counter)
        quiet: dict[int, Counter[str]] = defaultdict(Counter)
        for machine in sinks:
            for key, count in machine["heard"].items():
                second, period, cause = int(key.split()[0]), int(key.split()[1]), key.split()[2]
                if self.start <= second < self.record["until"] and self.is_calm(second):
                    heard[period][cause] += count
                    if all(self.stolen.get((machine["index"], second + step), 1) < QUIET for step in (-1, 0, 1)):
                        quiet[period][cause] += count
        for period, causes in sorted(heard.items()):
            print(f"  sinks of {period} us, with no fault: {causes['ok'] / causes.total():.3%} had a result, and",
                  f"{quiet[period]['ok'] / max(1, quiet[period].total()):.3%} on quiet machines;", most(causes, 8))


def check_sinks(sinks: list[Json]) -> dict[str, list[Window]]:
    """Prints what no sink may hear, and returns each chain's gaps, in wall time."""
    rows = [row for machine in sinks for row in machine["rows"]]
    spans = defaultdict(list)
    for host, _, chain, *numbers in (row for row in rows if row[1] == "span"):
        spans[chain].append((*map(int, numbers), host))
    pairs = [(chain, *pair) for chain, own in spans.items() for pair in pairwise(sorted(own))]
    wrong = {"wrong at one host": [row for row in rows if row[1] != "span"],
             "two hosts gave results for the same time": [pair for pair in pairs if pair[2][0] <= pair[1][1]],
             "two hosts gave them out of order, by their clocks' us": sorted(
                 ((old[3] - new[2], chain) for chain, old, new in pairs if new[2] < old[3]), reverse=True),
             "processes that died": [name for machine in sinks for name in machine["died"]]}
    print(f"sinks of {len(spans)} chains, with {sum(old[4] != new[4] for _, old, new in pairs)} changes of host")
    for what, cases in wrong.items():
        print(f"  {what}: {len(cases)}", *cases[:3])
    for kind in ("controller", "agent", "player"):
        print(f"  MiB, {kind}:", spread((mib for machine in sinks for name, mib in machine["mib"].items()
                                         if name.startswith(kind)), ""))
    gaps = defaultdict(list)
    for chain, old, new in pairs:
        gaps[chain].append((old[3] / 1e6, new[2] / 1e6))
    return gaps


def report(options: argparse.Namespace) -> None:
    layout = Layout(options.dir)
    print("Three figures are those of 50%, 90% and the last.")
    sinks = [load(path) for path in options.results.rglob("*.sinks.gz")]
    gaps = check_sinks(sinks)
    for name in ("start", "load", "changes"):
        if not any(options.results.rglob(f"{name}.client.gz")):
            continue
        print(f"\n{name}")
        phase = Phase(layout, options, name)
        phase.print_controllers()
        if name == "start":
            phase.print_start()
        if name == "load":
            phase.print_load()
        phase.print_noise()
        phase.print_heard(sinks)
        if phase.faults:
            phase.print_droughts(sinks)
        end = phase.troubled[0][0] if phase.faults else phase.record["until"]
        print("  before the first fault:" if phase.faults else "  in its last 5 s:")
        phase.print_usage(phase.start if phase.faults else end - 5, end)
        print("  replay:", " ".join(phase.record["replay"].split())[:1500], "\n  ledgers:", phase.record["ledgers"])
        for fault in phase.faults:
            phase.print_fault(fault, gaps)
