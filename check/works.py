"""The plants, and the chains that are asked of them.

Each plant has few routes and few kinds of chain. So most chains have a twin, whose grant would carry them too, and that
is what lets the judge say that a chain was revoked for room which another took.
"""
import copy
import random
from dataclasses import dataclass, field
from typing import Any, Callable

from tape import Json

MODELS: list[Json] = [
    {"bytes": 9000, "deadline_us": 40000, "stages": [{"wcet_us": 2400, "out_bytes": 200}]},
    {"bytes": 3001, "deadline_us": 60000, "period_us": 20000, "stages": [
        {"wcet_us": 1500, "out_bytes": 4000, "program": "find", "memory_mb": 600},
        {"wcet_us": 2000, "out_bytes": 1, "program": "grade", "memory_mb": 600, "needs": ["gpu"],
         "startup_us": 150000},
        {"wcet_us": 500, "out_bytes": 64, "program": "log", "memory_mb": 300}]},
    {"bytes": 20000, "deadline_us": 50000, "stages": [
        {"wcet_us": 1800, "wcet_us_on": {"gpu": 700}, "out_bytes": 1500}, {"wcet_us": 900, "out_bytes": 0}]},
]
EXTRAS: list[Json] = [{}, {}, {}, {}, {}, {}, {"protection": "edge"}, {"protection": "full"}, {"standby": True},
                      {"protection": "full", "survival_us": 40000}]


@dataclass
class Works:
    plant: Json
    agents: list[list[str]] = field(default_factory=list)
    routes: list[tuple[str, str]] = field(default_factory=list)
    chains: int = 120  # offered at the start, which is more than a small plant holds
    traffic: float = 1.0
    attached: list[Json] = field(default_factory=list)

    def link(self, a: str, b: str, mbps: int = 1000) -> None:
        self.plant["links"].append({"id": f"{a}~{b}", "a": a, "b": b, "mbps": mbps, "delay_us": 3, "jitter": "wire"})

    def node(self, name: str, kind: str, *neighbours: str, **more: Any) -> None:
        self.plant["nodes"].append({"id": name, "kind": kind, **more})
        for neighbour in neighbours:
            self.link(neighbour, name)
        if kind != "device":
            self.agents.append([name])

    def edge(self, name: str, gpu: bool, *switches: str) -> None:
        self.node(name, "edge", *switches, lanes=2, memory_mb=1300, labels=["gpu"] if gpu else [])

    def route(self, first: str, last: str) -> None:
        source, sink = f"cam{len(self.routes)}", f"plc{len(self.routes)}"
        self.node(source, "device", first)
        self.node(sink, "device", last)
        self.routes.append((source, sink))


def empty(name: str) -> Works:
    return Works({"name": name, "cycle_us": 10000, "slot_us": 250, "hyperperiod_us": 20000, "clock_error_us": 2,
                  "jitter_independent": True, "jitter": {"wire": {"exponential_p99_us": 150}},
                  "nodes": [], "links": []})


def ring() -> Works:
    works = empty("ring")
    for i in range(5):
        works.node(f"s{i}", "switch", *([f"s{i - 1}"] if i else []))
    works.link("s4", "s0")
    for i in range(5):
        works.edge(f"e{i}", i % 2 == 0, f"s{i}", *([f"s{(i + 1) % 5}"] if i < 3 else []))
    works.route("s0", "s2")
    works.route("s3", "s3")
    return works


def daisy() -> Works:
    works = empty("daisy")
    for i in range(4):
        works.node(f"s{i}", "switch", *([f"s{i - 1}"] if i else []))
    for i in range(6):
        works.edge(f"e{i}", i % 2 == 0, f"s{i % 4}")
    works.route("s0", "s1")
    works.route("s3", "s2")
    return works


def add_halls(works: Works, halls: int, edges: int, routes: int) -> None:
    works.node("core0", "switch")
    works.node("core1", "switch", "core0")
    for hall in range(halls):
        works.node(f"s{hall}", "switch", "core0", "core1")
        for i in range(edges):
            works.edge(f"e{hall}-{i}", i % 2 == 0, f"s{hall}")
        for _ in range(routes):
            works.route(f"s{hall}", f"s{hall}")


def tree() -> Works:
    works = empty("tree")
    add_halls(works, 3, 2, 1)
    return works


def site() -> Works:
    """10,000 edge nodes. An agent hosts many halls, so one signal fails 400 edge nodes at once."""
    works = empty("site")
    add_halls(works, 500, 20, 10)
    halls = works.agents[2:]
    works.agents = works.agents[:2] + [[node for one in halls[at:at + 420] for node in one]
                                       for at in range(0, len(halls), 420)]
    works.chains, works.traffic = 20000, 0.01
    return works


def bench() -> Works:
    """A small ring for real programs, with profiles that a busy desk can keep."""
    works = empty("bench")
    works.plant |= {"cycle_us": 100000, "hyperperiod_us": 100000, "slot_us": 1000,
                    "jitter": {"wire": {"table": [[25000, 0]]}}}
    for i in range(3):
        works.node(f"s{i}", "switch", *([f"s{i - 1}"] if i else []))
    works.link("s2", "s0")
    for i in range(3):
        works.node(f"e{i}", "edge", f"s{i}", f"s{(i + 1) % 3}", lanes=1, jitter="wire")
    works.route("s0", "s1")
    works.chains = 0
    extras: list[Json] = [{}, {}, {"protection": "edge"}, {"protection": "full"}, {"standby": True}]
    for i, extra in enumerate(extras):
        works.attached.append({
            "id": f"real{i}", "source": "cam0", "sink": "plc0", "attached": True, "readmit": True, "bytes": 20000,
            "deadline_us": 700000, **extra,
            "stages": [{"program": name, "wcet_us": 4000, "out_bytes": 3100} for name in ["p1", "p2"][:1 + i % 2]]})
    return works


PLANTS: dict[str, Callable[[], Works]] = {make.__name__: make for make in (ring, daisy, tree, site, bench)}


def draw_spec(chance: random.Random, routes: list[tuple[str, str]], name: str) -> Json:
    source, sink = chance.choice(routes)
    model = copy.deepcopy(chance.choice(MODELS + MODELS[:1] * 2))
    return {"id": name, "source": source, "sink": sink, "priority": chance.choice([1, 5, 9]),
            "readmit": chance.random() < 0.3, **model, **chance.choice(EXTRAS)}
