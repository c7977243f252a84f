#!/usr/bin/env python3
"""Writes plants of many kinds, each with more chains than it can hold, so that the planner is tuned on none alone.

usage: families.py DIR [SEED] [NAME...]     writes DIR/NAME/plant.json and DIR/NAME/scenario.jsonl
"""
from __future__ import annotations

import json
import random
import sys
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]
MS = 1_000
LIGHT_TAILS = {"hop": {"exponential_p99_us": 2_000}, "host": {"table": [[80, 0.05], [200, 1e-4], [450, 0]]}}
QUIET = {"hop": {"exponential_p99_us": 150}, "host": {"table": [[20, 0.01], [60, 0]]}}
HEAVY_TAILS = {"hop": {"table": [[20 * 2 ** i, 0.3 ** (i + 1) / 2] for i in range(11)]},
               "host": {"table": [[100, 0.01], [400, 1e-4], [1_200, 1e-6], [9_000, 0]]}}


@dataclass
class Site:
    """A plant under construction. Devices come in cells; a chain starts and ends in one, and low cells are busier."""

    rng: random.Random
    timing: Json = field(default_factory=dict)
    labels: tuple[tuple[str, ...], ...] = (("gpu",),)
    nodes: list[Json] = field(default_factory=list)
    links: list[Json] = field(default_factory=list)
    cells: list[list[str]] = field(default_factory=list)
    speed: int = 1

    def node(self, kind: str, **more: Any) -> str:
        name = f"{kind}-{len(self.nodes)}"
        self.nodes.append({"id": name, "kind": kind, **more})
        return name

    def link(self, a: str, b: str, mbps: int) -> None:
        self.links.append({"id": f"l{len(self.links)}", "a": a, "b": b, "mbps": mbps * self.speed, "delay_us": 4,
                           "jitter": "hop", "reservable": 0.9})

    def switch(self, uplinks: list[str], mbps: int) -> str:
        name = self.node("switch")
        for uplink in uplinks:
            self.link(name, uplink, mbps)
        return name

    def edges(self, count: int, uplinks: list[str]) -> None:
        for _ in range(count):
            name = self.node("edge", lanes=self.rng.choice([2, 4, 4]), labels=self.rng.choice(self.labels),
                             jitter="host")
            for uplink in uplinks:
                self.link(name, uplink, 2_500)

    def cell(self, switch: str) -> None:
        self.cells.append([self.node("device") for _ in range(8)])
        for device in self.cells[-1]:
            self.link(device, switch, 2_500)

    def plant(self) -> Json:
        return {"name": "family", "cycle_us": 10 * MS, "slot_us": 125, "clock_error_us": 1, "jitter_independent": True,
                "jitter": LIGHT_TAILS, **self.timing, "nodes": self.nodes, "links": self.links}

    def stage(self, longest_us: int, out_bytes: int = 200) -> Json:
        return {"wcet_us": self.rng.randint(longest_us // 8, longest_us), "out_bytes": out_bytes,
                "needs": [self.rng.choice(self.rng.choice(self.labels))]}

    def chain(self, deadlines_ms: tuple[int, ...] = (22, 30, 40, 60, 80, 100, 150, 200), **more: Any) -> Json:
        source, sink = self.rng.sample(self.cells[int(len(self.cells) * self.rng.random() ** 1.5)], 2)
        deadline_ms = self.rng.choice(deadlines_ms)
        return {"source": source, "sink": sink, "deadline_us": deadline_ms * MS,
                "bytes": self.rng.randint(1_000, min(60_000, 800 * deadline_ms)),
                "stages": [self.stage(min(6_500, 130 * deadline_ms))], **more}


def tree(site: Site, central: bool = False) -> Site:
    cores = [site.node("switch") for _ in range(2)]
    site.link(cores[0], cores[1], 40_000)
    for _ in range(8):
        pair = [site.switch([core], 2_500 if central else 25_000) for core in cores]
        site.link(pair[0], pair[1], 10_000)
        site.edges(30, cores if central else pair)
        for _ in range(8):
            site.cell(site.switch(pair, 5_000))
    return site


def leaf_spine(site: Site) -> Site:
    spines = [site.node("switch") for _ in range(6)]
    for _ in range(48):
        leaf = site.switch(spines, 2_500)
        site.edges(5, [leaf])
        site.cell(leaf)
    return site


def daisy_chain(site: Site, closed: bool) -> Site:
    switches = [site.node("switch")]
    for _ in range(79):
        switches.append(site.switch(switches[-1:], 10_000))
    if closed:
        site.link(switches[0], switches[-1], 10_000)
    for switch in switches:
        site.edges(2, [switch])
        site.cell(switch)
    site.rng.shuffle(site.cells)
    return site


def slow_cells(site: Site) -> None:
    """Devices are on 100 Mb/s, where a full frame is longer than a slot."""
    devices = {device for cell in site.cells for device in cell}
    for link in site.links:
        if link["a"] in devices:
            link["mbps"] = 100


def mixed_period(site: Site) -> Json:
    period_us = site.rng.choice([2, 4, 5, 8, 10, 10, 20, 25, 40, 50, 100]) * MS
    return site.chain(period_us=period_us, deadline_us=max(6 * MS, period_us * site.rng.choice([1, 2, 3])),
                      bytes=site.rng.randint(200, 3 * period_us), stages=[site.stage(period_us * 2 // 5)])


def pipeline(site: Site) -> Json:
    count = site.rng.choice([1, 2, 2, 3, 3, 4, 6, 8])
    stages = [site.stage(3_000, site.rng.choice([200, 2_000, 8_000])) for _ in range(count)]
    return site.chain(stages=stages, deadline_us=(count + 1) * site.rng.choice([16, 25, 40]) * MS)


def station(site: Site, deadlines_ms: tuple[int, ...] = (70, 90, 120, 200), slack: int = 2, **more: Any) -> Json:
    """Half fuse their pictures in one job. The others look at each by itself, and can spare one of those views."""
    rng, deadline_us = site.rng, site.rng.choice(deadlines_ms) * MS
    at = int(len(site.cells) * rng.random() ** 1.5)
    devices = rng.sample(site.cells[at] + site.cells[at ^ 1], 11)
    cameras, sinks = devices[:rng.choice([2, 2, 3, 4, 6, 8])], devices[8:rng.randint(9, 11)]
    stages = [site.stage(6_500)]
    if rng.random() < 0.5:
        view = site.stage(2_500)
        stages = [{**view, "name": f"view-{i}", "from": [camera]} for i, camera in enumerate(cameras)]
        stages.append({**site.stage(400), "from": [one["name"] for one in stages], "min_inputs": len(cameras) - 1})
    size = rng.randint(1_000, 24_000)
    return {"deadline_us": deadline_us, "sources": [{"node": camera, "bytes": size} for camera in cameras],
            "stages": stages, "sinks": [{"node": sink, "deadline_us": deadline_us * slack ** i}
                                        for i, sink in enumerate(sinks)], **more}


def puts(count: int, make: Callable[[], Json]) -> list[Json]:
    return [{"at_ms": 0, "op": "put", "chain": {"id": f"c{i}", **make()}} for i in range(count)]


def worn(site: Site) -> list[Json]:
    """100,000 changes at about 85% of the compute, and then chains until the plant is full."""
    events: list[Json] = []
    live: list[str] = []
    for put in puts(54_000, site.chain):
        if len(live) == 2_250 and len(events) < 102_250:
            events.append({"at_ms": 0, "op": "retire", "id": live.pop(site.rng.randrange(len(live)))})
        events.append(put)
        live.append(put["chain"]["id"])
    return events


def build(name: str, rng: random.Random) -> tuple[Site, list[Json]]:
    site = Site(rng)
    make: Callable[[], Json] = site.chain
    count = 3_200
    match name:
        case "tree":
            tree(site)
        case "thin-core":
            tree(site, central=True)
            make = lambda: site.chain((30, 40, 60, 100, 200))  # noqa: E731
        case "leaf-spine":
            leaf_spine(site)
        case "ring" | "daisy-chain":
            daisy_chain(site, closed=name == "ring")
        case "uneven-links":
            tree(site).timing = {"jitter": {**LIGHT_TAILS, "quiet": QUIET["hop"], "rough": HEAVY_TAILS["host"]}}
            for link in site.links:
                link.update(delay_us=rng.randint(1, 60), jitter=rng.choice(["hop", "hop", "quiet", "rough"]),
                            mbps=link["mbps"] * rng.choice([1, 1, 4]))
            make = lambda: site.chain((14, 20, 30, 40, 60, 100, 200))  # noqa: E731
        case "slow-cells" | "slow-cells-busy":
            slow_cells(tree(site))
            largest = 24_000 if "busy" in name else 4_000
            make = lambda: site.chain((30, 40, 60, 100, 200), bytes=rng.randint(100, largest))  # noqa: E731
        case "fine-slots":
            tree(site).timing = {"slot_us": 25}
        case "mixed-periods" | "mixed-periods-fine":
            tree(site).timing = {"hyperperiod_us": 200 * MS, "slot_us": 25 if "fine" in name else 125, "jitter": QUIET}
            make, count = lambda: mixed_period(site), 4_500
        case "pipelines":
            site.labels = (("gpu",), ("gpu", "cpu"), ("cpu",), ("cpu",), ("fpga",))
            tree(site)
            make, count = lambda: pipeline(site), 1_800
        case "fixed-phases":
            tree(site)
            make = lambda: site.chain(release_us=rng.choice([0, 0, 125 * rng.randrange(80)]))  # noqa: E731
        case "megabyte-frames":
            site.speed = 2
            tree(site)
            make, count = lambda: site.chain((40, 60, 100, 200), bytes=rng.choice([250_000, 1_000_000])), 1_500
        case "heavy-tails":
            tree(site).timing = {"jitter": HEAVY_TAILS, "jitter_independent": False}
            make = lambda: site.chain((60, 80, 100, 150, 200))  # noqa: E731
        case "standby":
            tree(site)
            make, count = lambda: site.chain(standby=True), 1_600
        case "protected-pipelines" | "protected-pipelines-ring":
            daisy_chain(site, closed=True) if "ring" in name else tree(site)
            make, count = lambda: {**pipeline(site), "protection": rng.choice(["edge", "full"])}, 1_200
        case "stations" | "stations-protected" | "stations-ring":
            daisy_chain(site, closed=True) if "ring" in name else tree(site)
            make, count = lambda: station(site, protection="edge" if "protected" in name else "none"), 2_000
        case "stations-tight":
            tree(site)
            make, count = lambda: station(site, (40, 50, 60), slack=1), 2_000
        case "worn":
            return tree(site), worn(site)
        case _:
            sys.exit(f"no family is named {name}; there are {', '.join(NAMES)}")
    return site, puts(count, make)


NAMES = ("tree", "thin-core", "leaf-spine", "ring", "daisy-chain", "uneven-links", "fine-slots", "mixed-periods",
         "mixed-periods-fine", "pipelines", "fixed-phases", "megabyte-frames", "heavy-tails", "standby", "worn",
         "slow-cells", "slow-cells-busy", "protected-pipelines", "protected-pipelines-ring", "stations",
         "stations-protected", "stations-ring", "stations-tight")


def save(folder: Path, plant: Json, events: list[Json]) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "plant.json").write_text(json.dumps(plant), encoding="utf-8")
    (folder / "scenario.jsonl").write_text("".join(json.dumps(event) + "\n" for event in events), encoding="utf-8")


def main() -> None:
    if len(sys.argv) < 2 or sys.argv[1].startswith("-"):
        sys.exit(__doc__)
    for name in sys.argv[3:] or NAMES:
        site, events = build(name, random.Random(int(sys.argv[2]) if len(sys.argv) > 2 else 1))
        save(Path(sys.argv[1]) / name, site.plant(), events)


if __name__ == "__main__":
    main()
