"""The plant and the chains that the trials use. Every path has six links: camera, cell, line, edge node and back."""
from __future__ import annotations

from typing import Any, NamedTuple

Json = dict[str, Any]

PERIOD_US = 10_000
FRAME_BYTES = 60_000
TARGET_US = 20_000
LANES = 2
CHAINS_IN_CELL = 5
# A short line for each of these claims that no hop is ever later. The first gives the floor.
BOUNDS_US = (0, 125, 250, 500, 1_000, 1_500, 2_500)
# To begin with, until the cluster has measured its own delays.
GUESS: Json = {"table": [[2_000, 0]]}


class Line(NamedTuple):
    name: str
    cells: list[str]
    edges: list[str]
    link_profile: str
    node_profile: str

    def chain(self, name: str, number: int, deadline_us: int, **fields: Any) -> Json:
        cell = self.cells[number % len(self.cells)]
        stage = {"program": "hash", "wcet_us": 125, "out_bytes": 24, "on": self.edges}
        return {"id": name, "attached": True, "source": f"{cell}-cam{number // len(self.cells)}", "sink": f"{cell}-plc",
                "deadline_us": deadline_us, "bytes": FRAME_BYTES, "stages": [stage], **fields}

    def chains(self, deadline_us: int) -> list[Json]:
        return [self.chain(f"{self.name}-{i}", i, deadline_us) for i in range(CHAINS_IN_CELL * len(self.cells))]


def full_line(name: str) -> Line:
    return Line(name, [f"{name}-c0", f"{name}-c1"], [f"{name}-e0", f"{name}-e1"], "real-link", "real-node")


def short_line(name: str, link_profile: str, node_profile: str) -> Line:
    return Line(name, [f"{name}-c0"], [f"{name}-e0"], link_profile, node_profile)


MAIN = [full_line(f"line{i}") for i in range(4)]
PROVEN = short_line("proven", "real-link", "real-node")
BOUNDED = [short_line(f"bound{us}", f"bound{us}", f"bound{us}") for us in BOUNDS_US]
LINES = [*MAIN, PROVEN, *BOUNDED]


def plant(lines: list[Line], beside: Json | None = None) -> Json:
    """The lines hang on the first switch of the plant that they stand beside."""
    base = beside or {"cycle_us": PERIOD_US, "slot_us": 125, "jitter_independent": True, "jitter": {},
                      "nodes": [{"id": "core", "kind": "switch"}], "links": []}
    nodes, links = list(base["nodes"]), list(base["links"])

    def hang(node: Json, on: str, mbps: int, line: Line) -> None:
        nodes.append({**node, "zone": line.name})
        links.append({"id": f"to-{node['id']}", "a": on, "b": node["id"], "mbps": mbps, "jitter": line.link_profile})

    for line in lines:
        hang({"id": line.name, "kind": "switch"}, nodes[0]["id"], 10_000, line)
        for edge in line.edges:
            hang({"id": edge, "kind": "edge", "lanes": LANES, "jitter": line.node_profile}, line.name, 10_000, line)
        for cell in line.cells:
            hang({"id": cell, "kind": "switch"}, line.name, 10_000, line)
            for device in ("plc", *(f"cam{i}" for i in range(CHAINS_IN_CELL + 1))):
                hang({"id": f"{cell}-{device}", "kind": "device"}, cell, 1_000, line)
    bounds = {f"bound{us}": {"table": [[us, 0]]} for us in BOUNDS_US}
    return {**base, "jitter": {**base["jitter"], **bounds, "real-link": GUESS, "real-node": GUESS}, "nodes": nodes,
            "links": links}
