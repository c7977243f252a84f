"""A run's record, arranged for the judges, and the tally in which they note what they find."""
import bisect
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

from tape import Json, read_setup, read_tapes

LIVE = ("admitted", "running", "displaced")
AFTERMATH_S = 2.5


def parts_of(grant: Json) -> set[str]:
    return {hop[key] for hop in grant["hops"] for key in ("node", "link", "from") if key in hop}


def present(status: Json) -> list[Json]:
    """The grants that carry the chain now, or are about to."""
    return [grant for grant in status["grants"] if not grant.get("upcoming") and grant["phase"] != "draining"]


def unix(stamp: str) -> float:
    return datetime.fromisoformat(stamp).timestamp()


@dataclass
class Fault:
    plan: Json
    processes: list[str]
    begun: float
    in_force: float
    until: float
    healed: float
    parts: set[str]

    def overlaps(self, start: float, end: float, after: float = AFTERMATH_S) -> bool:
        return self.begun <= end and start <= self.healed + after

    def __str__(self) -> str:
        return f"{self.plan['scene']}/{self.plan['act']} of {','.join(self.processes + self.plan['links'])}"


class Evidence:
    def __init__(self, folder: Path):
        self.folder, self.setup = folder, read_setup(folder)
        self.lines: dict[str, list[Json]] = defaultdict(list)
        for line in read_tapes(folder):
            self.lines[line["what"]].append(line)
        self.arrange()

    def arrange(self) -> None:
        self.statuses: list[Json] = sorted((line["status"] | {"t": line["t"]} for line in self.lines["status"]),
                                           key=lambda status: int(status["revision"]))
        self.at_revision = {status["revision"]: status for status in self.statuses}
        self.chains: dict[str, list[Json]] = defaultdict(list)
        self.steps: list[tuple[Json | None, Json]] = []
        for status in self.statuses:
            story = self.chains[status["id"]]
            self.steps.append((story[-1] if story else None, status))
            story.append(status)
        self.calls: dict[str, list[Json]] = defaultdict(list)
        for call in self.lines["call"]:
            self.calls[call["key"]].append(call)
        self.faults = [self._fault(plan, done) for plan in self.setup["faults"]
                       if (done := [line for line in self.lines["fault"] if line["id"] == plan["id"]])]

    def _fault(self, plan: Json, done: list[Json]) -> Fault:
        plant, nodes = self.setup["plant"], set(plan["nodes"])
        devices = {node["id"] for node in plant["nodes"] if node["kind"] == "device"}
        nodes |= {link["b"] for link in plant["links"] if link["a"] in nodes and link["b"] in devices}
        links = {link["id"] for link in plant["links"] if link["a"] in nodes or link["b"] in nodes}
        return Fault(plan, [line["process"] for line in done if line["process"]],
                     min(line["begun"] for line in done), max(line["in_force"] for line in done),
                     min(line["until"] for line in done), max(line["t"] for line in done),
                     nodes | links | set(plan["links"]))

    def status_at(self, chain: str, when: float, key: str = "t") -> Json | None:
        story = self.chains.get(chain, [])
        index = bisect.bisect_right(story, when, key=lambda status: float(status[key]))
        return story[index - 1] if index else None

    def story(self, chain: str, start: float, end: float) -> list[Json]:
        """The status at the start, and each later one until the end."""
        first = self.status_at(chain, start)
        return ([first] if first else []) + [status for status in self.chains[chain] if start < status["t"] <= end]

    def touching(self, chain: str, start: float, end: float) -> list[Fault]:
        faults = [fault for fault in self.faults if fault.parts and fault.overlaps(start, end)]
        return [fault for fault in faults if any(
            fault.parts & parts_of(grant) for status in self.story(chain, min(start, fault.begun), end)
            for grant in status["grants"])]

    def without_quorum(self) -> list[Fault]:
        return [fault for fault in self.faults if fault.plan["act"] in ("pause", "kill")
                and 2 * sum(name.startswith("controller") for name in fault.processes) > len(self.setup["controllers"])]

    def heard_of(self, fault: Fault) -> float:
        """From when the fault was in force while a majority of controllers ran."""
        return max([fault.in_force] + [other.healed for other in self.without_quorum()
                                       if other.overlaps(fault.begun, fault.begun, after=0)])

    def was_deaf(self, start: float, end: float) -> bool:
        return any(fault.plan["scene"] == "deaf" and fault.overlaps(start, end, after=1) for fault in self.faults)

    def had_quorum(self, start: float, end: float) -> bool:
        return not any(fault.overlaps(start, end, after=1.5) for fault in self.without_quorum())

    def wall_clock_stepped(self, start: float, end: float) -> bool:
        return any("wall_s" in fault.plan and fault.overlaps(start, end, after=0.1) for fault in self.faults)

    def decided_at(self, status: Json) -> float:
        """A watcher can be seconds behind on a large plant, so the leader's stamp is better, while its clock is."""
        seen = float(status["t"])
        return seen if self.wall_clock_stepped(seen - 5, seen) else unix(status["changed"]["at"])

    def stall(self, start: float, end: float, of: tuple[str, ...] = ("core", "controller", "disk")) -> float:
        return max((float(line["seconds"]) for line in self.lines["stall"]
                    if line["of"] in of and line["t"] >= start and line["t"] - line["seconds"] <= end), default=0.0)

    def stall_on(self, parts: set[str], start: float, end: float) -> float:
        """Of an agent that serves one of the parts, or of a core, which may have been running any."""
        agents = {name for name, about in self.setup["processes"].items() if parts.intersection(about.get("nodes", []))}
        return max((float(line["seconds"]) for line in self.lines["stall"]
                    if line["of"] == "core" and ("process" not in line or line["process"] in agents)
                    and line["t"] >= start and line["t"] - line["seconds"] <= end), default=0.0)


@dataclass
class Tally:
    checked: Counter[str] = field(default_factory=Counter)
    violations: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    stalled: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    worst: dict[str, float] = field(default_factory=dict)

    def hold(self, rule: str, kept: object, text: str, stalled: bool = False) -> None:
        """`stalled` says that the host stood still for longer than the manual allows this rule."""
        self.checked[rule] += 1
        if not kept:
            (self.stalled if stalled else self.violations)[rule].append(text)

    def measure(self, name: str, value: float) -> None:
        self.worst[name] = max(value, self.worst.get(name, value))
