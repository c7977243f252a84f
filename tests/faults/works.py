"""The plants, and the chains that are asked of them.

Each plant has few routes and few kinds of chain. So most chains have a twin, whose grant would carry them too, and that
is what lets the judge say that a chain was revoked for room which another took.
"""
import json
from dataclasses import dataclass, field

MODELS = [
    {"bytes": 9000, "deadline_us": 40000, "stages": [{"wcet_us": 2400, "out_bytes": 200}]},
    {"bytes": 3001, "deadline_us": 60000, "period_us": 20000, "stages": [
        {"wcet_us": 1500, "out_bytes": 4000, "program": "find", "memory_mb": 600},
        {"wcet_us": 2000, "out_bytes": 1, "program": "grade", "memory_mb": 600, "needs": ["gpu"],
         "startup_us": 150000},
        {"wcet_us": 500, "out_bytes": 64, "program": "log", "memory_mb": 300}]},
    {"bytes": 20000, "deadline_us": 50000, "stages": [
        {"wcet_us": 1800, "wcet_us_on": {"gpu": 700}, "out_bytes": 1500}, {"wcet_us": 900, "out_bytes": 0}]},
    {"bytes": 6000, "deadline_us": 50000, "stages": [
        {"program": "spot", "wcet_us": [1500, 2000, 2400, 2750], "out_bytes": 128, "startup_us": 50000}]},
]
VIEW = {"program": "view", "wcet_us": [800, 1200, 1500], "out_bytes": 512}
PROGRAMS = ["p0", "p1"]  # the real ones
EXTRAS = [{}, {}, {}, {}, {}, {}, {"protection": "edge"}, {"protection": "full"}, {"standby": True},
                      {"protection": "full", "survival_us": 40000}]


@dataclass
class Works:
    plant: dict
    agents: list = field(default_factory=list)
    routes: list = field(default_factory=list)
    chains: int = 120  # offered at the start, which is more than a small plant holds
    traffic: float = 1.0
    attached: list = field(default_factory=list)
    slowness: int = 1  # by which the times of simulated chains are multiplied

    def link(self, a, b, mbps=1000):
        self.plant["links"].append({"id": f"{a}~{b}", "a": a, "b": b, "mbps": mbps, "delay_us": 3, "jitter": "wire"})

    def node(self, name, kind, *neighbours, **more):
        self.plant["nodes"].append({"id": name, "kind": kind, **more})
        for neighbour in neighbours:
            self.link(neighbour, name)
        if kind != "device":
            self.agents.append([name])

    def edge(self, name, gpu, *switches):
        self.node(name, "edge", *switches, lanes=2, memory_mb=1300, labels=["gpu"] if gpu else [])

    def route(self, first, last):
        source, sink = f"cam{len(self.routes)}", f"plc{len(self.routes)}"
        self.node(source, "device", first)
        self.node(sink, "device", last)
        self.routes.append((source, sink))


def empty(name):
    return Works({"name": name, "cycle_us": 10000, "slot_us": 250, "hyperperiod_us": 20000, "clock_error_us": 2,
                  "jitter_independent": True, "jitter": {"wire": {"exponential_p99_us": 150}},
                  "nodes": [], "links": []})


def ring():
    works = empty("ring")
    for i in range(5):
        works.node(f"s{i}", "switch", *([f"s{i - 1}"] if i else []))
    works.link("s4", "s0")
    for i in range(5):
        works.edge(f"e{i}", i % 2 == 0, f"s{i}", *([f"s{(i + 1) % 5}"] if i < 3 else []))
    works.route("s0", "s2")
    works.route("s3", "s3")
    return works


def daisy():
    works = empty("daisy")
    for i in range(4):
        works.node(f"s{i}", "switch", *([f"s{i - 1}"] if i else []))
    for i in range(6):
        works.edge(f"e{i}", i % 2 == 0, f"s{i % 4}")
    works.route("s0", "s1")
    works.route("s3", "s2")
    return works


def add_halls(works, halls, edges, routes):
    works.node("core0", "switch")
    works.node("core1", "switch", "core0")
    for hall in range(halls):
        works.node(f"s{hall}", "switch", "core0", "core1")
        for i in range(edges):
            works.edge(f"e{hall}-{i}", i % 2 == 0, f"s{hall}")
        for _ in range(routes):
            works.route(f"s{hall}", f"s{hall}")


def tree():
    works = empty("tree")
    add_halls(works, 3, 2, 1)
    return works


def site():
    """10,000 edge nodes. An agent hosts many halls, so one signal fails 400 edge nodes at once."""
    works = empty("site")
    add_halls(works, 500, 20, 10)
    halls = works.agents[2:]
    works.agents = works.agents[:2] + [[node for one in halls[at:at + 420] for node in one]
                                       for at in range(0, len(halls), 420)]
    works.chains, works.traffic = 20000, 0.01
    return works


def graph(first, second, size, view, spares_one, forks_early):
    """Two routes' cameras, a view of each, and a join for both their PLCs. The second may take its own view instead."""
    join = {"min_inputs": 1} if spares_one else {}
    return {"sources": [{"node": route[0], "bytes": size} for route in (first, second)],
            "stages": [{**view, "name": "a", "from": [first[0]]}, {**view, "name": "b", "from": [second[0]]},
                       {**view, "name": "fuse", "from": ["a", "b"], **join}],
            "sinks": [{"node": first[1]}, {"node": second[1], "from": "b" if forks_early else "fuse"}]}


def mill():
    """A small ring for real programs among simulated chains, with profiles that a busy desk can keep."""
    works = empty("mill")
    works.plant |= {"cycle_us": 100000, "hyperperiod_us": 200000, "slot_us": 1000,
                    "jitter": {"wire": {"table": [[25000, 0]]}}}
    for i in range(4):
        works.node(f"s{i}", "switch", *([f"s{i - 1}"] if i else []))
    works.link("s3", "s0")
    for i in range(4):
        works.node(f"e{i}", "edge", f"s{i}", f"s{(i + 1) % 4}", lanes=1, jitter="wire", memory_mb=1300,
                   labels=["gpu"] * (i % 2))
    works.route("s0", "s1")
    works.route("s3", "s2")
    works.chains, works.slowness = 24, 10
    stage = {"program": "PROGRAM", "wcet_us": [4000, 5000, 6000], "out_bytes": 3100}
    for i, extra in enumerate([{}, {"protection": "edge"}, {"protection": "full"},
                               {"standby": True, "deliver_at_us": 600000}]):
        source, sink = works.routes[i // 2]
        works.attached.append({"id": f"line{i}", "source": source, "sink": sink, "bytes": 0, "deadline_us": 700000,
                               "stages": [stage] * (1 + i % 2), **extra})
    for i, extra in enumerate([{}, {"protection": "edge"}, {"protection": "full"}]):
        works.attached.append({"id": f"graph{i}", "deadline_us": 900000,
                               **graph(*works.routes, 0, stage, spares_one=i != 1, forks_early=i == 2), **extra})
    works.attached = [spec | {"attached": True, "readmit": True, "priority": 9} for spec in works.attached]
    return works


PLANTS = {make.__name__: make for make in (ring, daisy, tree, site, mill)}


def is_doomed(version):
    """Every real stage fails on such frames, so the spec fails its trial."""
    return version % 13 == 0


def resized(spec, size):
    if "sources" in spec:
        return spec | {"sources": [source | {"bytes": size} for source in spec["sources"]]}
    return spec | {"bytes": size}


def without_batches(spec):
    return spec | {"stages": [stage | {"wcet_us": stage["wcet_us"][0]} if isinstance(stage["wcet_us"], list) else stage
                              for stage in spec["stages"]]}


def _slowed(spec, factor):
    """A deadline must also cover the longer jitter of a slow plant."""
    def slow(fields):
        times = {name: [us * factor for us in value] if isinstance(value, list) else value * factor
                 for name, value in fields.items() if name in ("wcet_us", "gpu", "period_us", "survival_us")}
        return fields | times

    slowed = json.loads(json.dumps(spec), object_hook=slow)
    return slowed | {"deadline_us": spec["deadline_us"] * (2 * factor - 1)}


def draw_spec(chance, setup, name, graphs_and_batches=True):
    routes = setup["routes"]
    index = chance.randrange(len(routes))
    if graphs_and_batches and chance.random() < 0.2:
        model = {"deadline_us": 70000, **graph(routes[index], routes[index - 1], 4000, VIEW, chance.randrange(2),
                                               chance.randrange(2))}
    else:
        model = {"source": routes[index][0], "sink": routes[index][1], **chance.choice(MODELS + MODELS[:1] * 2)}
    spec = _slowed({"id": name, "priority": chance.choice([1, 5, 9]), "readmit": chance.random() < 0.3, **model,
                    **chance.choice(EXTRAS)}, setup["slowness"])
    return spec if graphs_and_batches else without_batches(spec)
