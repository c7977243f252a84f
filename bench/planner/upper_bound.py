"""An upper bound on the chains that a plant can hold, from a linear program. It needs PuLP and the CBC solver.

Links and lanes are taken for fluids, a chain may be admitted in part, and its frames may split over any ways.
Deadlines, phases, results and fallbacks cost nothing, and a standby costs only its jobs. So no planner can hold more.
"""
from __future__ import annotations

import math
from collections import defaultdict
from typing import Any, NamedTuple

import pulp  # type: ignore

Json = dict[str, Any]


class Traffic(NamedTuple):
    """Frames that are alike share one flow, in frames a slot, from their sources to the nodes that may run them."""

    needs: frozenset[str]
    wire_bytes: int


def wire_bytes(payload: int) -> int:
    full = max(payload - 1, 0) // 1500
    return full * 1542 + max(payload - full * 1500, 42) + 42


def lane_slots(stage: Json, slot_us: int) -> float:
    """The least that one frame takes, in a batch of any size on any node."""
    lists = [us if isinstance(us, list) else [us] for us in (stage["wcet_us"], *stage.get("wcet_us_on", {}).values())]
    return float(min(math.ceil(us / slot_us) / frames for times in lists for frames, us in enumerate(times, 1)))


def first_jobs(chain: Json) -> list[tuple[str, int, Json]]:
    """Each source with its bytes and the stage that takes them. In a graph, each source needs a stage of its own."""
    if "source" in chain:
        return [(chain["source"], chain["bytes"], chain["stages"][0])]
    return [(source["node"], source["bytes"], next(one for one in chain["stages"] if one["from"] == [source["node"]]))
            for source in chain["sources"]]


def upper_bound(plant: Json, chains: list[Json]) -> int:
    slot_us, nodes = plant["slot_us"], {node["id"]: node for node in plant["nodes"]}
    servers = {name: frozenset(node.get("labels", ())) for name, node in nodes.items() if node["kind"] == "edge"}
    problem = pulp.LpProblem("chains", pulp.LpMaximize)
    admitted = [pulp.LpVariable(f"chain{index}", 0, 1) for index in range(len(chains))]
    problem += pulp.lpSum(admitted)

    surplus: dict[Traffic, dict[str, list[Any]]] = defaultdict(lambda: defaultdict(list))  # what a node must pass on
    least_job: dict[Traffic, float] = {}
    work: dict[frozenset[str], list[Any]] = defaultdict(list)
    for chain, share in zip(chains, admitted):
        hertz = chain.get("rate_hz") or 1e6 / chain.get("period_us", plant["cycle_us"])
        frames = share * (hertz * slot_us / 1e6)
        for source, size, stage in first_jobs(chain):
            traffic = Traffic(frozenset(stage.get("needs", ())), wire_bytes(size))
            surplus[traffic][source].append(frames)
            least_job[traffic] = min(least_job.get(traffic, math.inf), lane_slots(stage, slot_us))
        for stage in chain["stages"] * (2 if chain.get("standby") else 1):
            work[frozenset(stage.get("needs", ()))].append(frames * lane_slots(stage, slot_us))

    for index, link in enumerate(plant["links"]):
        capacity = link["mbps"] * slot_us / 8 * link.get("reservable", 1)
        for way, (start, end) in enumerate(((link["a"], link["b"]), (link["b"], link["a"]))):
            load = []
            for number, (traffic, at) in enumerate(surplus.items()):
                if nodes[end]["kind"] == "device" or start in servers:
                    continue
                if nodes[start]["kind"] == "switch" or start in at:
                    flow = pulp.LpVariable(f"flow{index}_{way}_{number}", 0)
                    at[start].append(-flow)
                    at[end].append(flow)
                    load.append(flow * (traffic.wire_bytes / capacity))
            if load:
                problem += pulp.lpSum(load) <= 1

    for name, labels in servers.items():
        problem += pulp.lpSum(flow * least_job[traffic] for traffic, at in surplus.items()
                              if traffic.needs <= labels for flow in at.pop(name, [])) <= nodes[name].get("lanes", 1)
    for at in surplus.values():
        for terms in at.values():
            problem += pulp.lpSum(terms) == 0
    for needs, jobs in work.items():
        problem += pulp.lpSum(jobs) <= sum(nodes[name].get("lanes", 1) for name in servers if needs <= servers[name])

    if problem.solve(pulp.COIN_CMD(msg=False, mip=False)) != pulp.LpStatusOptimal:
        raise RuntimeError("the solver found no optimum")
    return math.floor(float(pulp.value(problem.objective)) + 0.01)
