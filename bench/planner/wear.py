#!/usr/bin/env python3
"""Fills small plants with `readmit` chains, fails and restores 50 of their parts, and compares before and after.

    bench/planner/wear.py build/bin/hollowmere --seeds 1 2 3

It runs `schedule`, so no figure depends on the machine. With --live it runs real processes instead, and also counts the
cycles that are lost while the plant heals from its last failure. A row adds up its seeds, and names the worst of them.
"""
from __future__ import annotations

import argparse
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from families import MS, QUIET, Json, Site, puts, save, station

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/e2e"))
import harness  # noqa: E402

SHAPES = ("ring", "daisy-chain", "tree")
DEADLINES_MS = (30, 40, 60, 100, 150, 200)
OFFERED_PER_NODE = 16
DOWN_MS = 1_500
AT_REST_S = 12


def build(shape: str, cells: int, rng: random.Random) -> Site:
    site = Site(rng, timing={"jitter": QUIET})
    if shape == "tree":
        cores = [site.node("switch") for _ in range(2)]
        site.link(cores[0], cores[1], 10_000)
        for _ in range(cells // 4):
            pair = [site.switch([core], 5_000) for core in cores]
            site.link(pair[0], pair[1], 5_000)
            site.edges(8, pair)
            for _ in range(4):
                site.cell(site.switch(pair, 2_500))
        return site
    switches = [site.node("switch")]
    for _ in range(cells - 1):
        switches.append(site.switch(switches[-1:], 5_000))
    if shape == "ring":
        site.link(switches[0], switches[-1], 5_000)
    for switch in switches:
        site.edges(2, [switch])
        site.cell(switch)
    return site


def protected(site: Site) -> Json:
    return site.chain(DEADLINES_MS, protection=site.rng.choice(["edge", "full"]))


def mixed(site: Site) -> Json:
    stages = [site.stage(3_000, 2_000) for _ in range(site.rng.choice([1, 1, 2, 3]))]
    kinds: list[Json] = [{}, {}, {"protection": "edge"}, {"protection": "full"}, {"standby": True}]
    kind = site.rng.choice(kinds)
    return site.chain(DEADLINES_MS, stages=stages, priority=site.rng.randint(1, 9), **kind)


def batched(site: Site) -> Json:
    model = site.rng.randrange(4)
    stage = {"program": f"model-{model}", "wcet_us": [2 * MS + 400 * model + 700 * size for size in range(6)],
             "out_bytes": 200}
    return site.chain(DEADLINES_MS, stages=[stage], protection=site.rng.choice(["none", "edge"]))


def graph(site: Site) -> Json:
    return station(site, protection=site.rng.choice(["none", "edge"]))


LOADS: dict[str, Callable[[Site], Json]] = {"protected": protected, "mixed": mixed, "batches": batched, "graphs": graph}


def breakdowns(site: Site, count: int, overlap: int, pause_ms: int) -> list[Json]:
    """Edge nodes, switches and links between switches fail equally often, and up to `overlap` at a time."""
    ids = {kind: [node["id"] for node in site.nodes if node["kind"] == kind] for kind in ("edge", "switch")}
    trunks = [link["id"] for link in site.links if link["a"] in ids["switch"] and link["b"] in ids["switch"]]
    events: list[Json] = []
    at_ms = 0
    while len(events) < 2 * count:
        kinds = site.rng.choices([("nodes", ids["edge"]), ("nodes", ids["switch"]), ("links", trunks)],
                                 k=site.rng.randint(1, overlap))
        parts = sorted({(key, site.rng.choice(names)) for key, names in kinds})
        for op in ({"op": "fail", "how": "pause"}, {"op": "restore"}):
            site.rng.shuffle(parts)
            for key, name in parts:
                at_ms += pause_ms if not events or events[-1]["op"] == "restore" else DOWN_MS
                events.append({"at_ms": at_ms, **op, key: [name]})
    return events


@dataclass
class Condition:
    held: int
    whole: int  # ask for protection or a standby, and have it
    gap_ms: float
    links: float  # of a chain's first grant

    @staticmethod
    def of(ledger: Json) -> Condition:
        held = [status for status in ledger["chains"] if status["state"] in ("running", "admitted")]
        gaps = [status["gap_us"] / MS for status in held if "gap_us" in status]
        whole = [status for status in held if ("gap_us" in status or status["spec"].get("standby"))
                 and not status.get("protection_missing") and not status.get("standby_missing")]
        links = [sum("link" in hop for hop in status["grants"][0]["hops"]) for status in held]
        return Condition(len(held), len(whole), statistics.mean(gaps), statistics.mean(links))


def schedule(binary: Path, plant: Json, events: list[Json]) -> tuple[Json, Json]:
    with tempfile.TemporaryDirectory(prefix="hollowmere-wear-") as name:
        folder = Path(name)
        save(folder, plant, events)
        program = binary.resolve()
        report = subprocess.check_output(
            [program, "schedule", "plant.json", "scenario.jsonl", "--ledger", "ledger.json", "-o", "json"], cwd=folder)
        subprocess.check_output([program, "verify", "plant.json", "ledger.json"], cwd=folder)
        return json.loads((folder / "ledger.json").read_text()), json.loads(report)


def with_turnover(faults: list[Json], ids: list[str], newcomers: list[Json], rng: random.Random) -> list[Json]:
    """Before each failure some chains retire, and twice as many others are offered."""
    events: list[Json] = []
    each = len(newcomers) // len(faults)
    for fault in faults:
        for _ in range(each if fault["op"] == "fail" and (not events or events[-1]["op"] == "restore") else 0):
            events.append({"at_ms": fault["at_ms"], "op": "retire", "id": ids.pop(rng.randrange(len(ids)))})
            for put in (newcomers.pop(), newcomers.pop()):
                events.append(put | {"at_ms": fault["at_ms"]})
                ids.append(put["chain"]["id"])
        events.append(fault)
    return events


def lost_cycles(cluster: harness.Cluster) -> dict[str, int]:
    return {row["id"]: row["missed"]["no_grant"] + row["missed"]["lost"]
            for row in cluster.get("/v1/delivery")["chains"]}


def live(binary: Path, plant: Json, load: list[Json], faults: list[Json]) -> tuple[Json, Json, int]:
    harness.BINARY = str(binary.resolve())
    with (tempfile.TemporaryDirectory(prefix="hollowmere-wear-") as folder,
          harness.Cluster(Path(folder), plant) as cluster):
        cluster.replay(load)
        before = cluster.get("/v1/ledger")
        save(Path(folder), plant, faults)
        cluster.cli("replay", Path(folder) / "scenario.jsonl", timeout=faults[-1]["at_ms"] / 1_000 + 60, expect=None)
        lost, revision, since = lost_cycles(cluster), None, time.monotonic()
        while time.monotonic() < since + AT_REST_S:
            if revision != (revision := cluster.get("/v1/chains?limit=1")["revision"]):
                since = time.monotonic()
            time.sleep(0.5)
        more = sum(count - lost[name] for name, count in lost_cycles(cluster).items() if name in lost)
        print(f"cycles lost from the end of the replay until the ledger was at rest: {more}")
        moves = [entry for entry in cluster.get("/v1/history?limit=100000")["entries"] if "purpose" in entry]
        return before, cluster.get("/v1/ledger"), len(moves)


def trial(options: argparse.Namespace, shape: str, kind: str, seed: int) -> tuple[Condition, Condition, int]:
    rng = random.Random(f"{shape} {kind} {seed}")
    site = build(shape, options.cells, rng)
    offered = 2 * options.cells * OFFERED_PER_NODE * (2 if kind == "batches" else 1)
    chains = puts(offered + 2 * options.failures * options.turnover, lambda: LOADS[kind](site) | {"readmit": True})
    load, faults = chains[:offered], breakdowns(site, options.failures, options.overlap, options.pause_ms)
    if options.live:
        before, after, moves = live(options.binary, site.plant(), load, faults)
        return Condition.of(before), Condition.of(after), moves
    before, _ = schedule(options.binary, site.plant(), load)
    events = load + with_turnover(faults, [status["id"] for status in before["chains"]], chains[offered:], rng)
    if options.turnover:
        before, _ = schedule(options.binary, site.plant(), [one for one in events if one["op"] in ("put", "retire")])
    after, report = schedule(options.binary, site.plant(), events)
    return Condition.of(before), Condition.of(after), report.get("moved_to_heal", 0)


def row(name: str, trials: list[tuple[Condition, Condition, int]]) -> str:
    def count(of: Callable[[Condition], int]) -> str:
        changes = [of(after) - of(before) for before, after, _ in trials]
        return f"{sum(of(before) for before, _, _ in trials):5} {sum(changes):+4} ({min(changes):+3})"

    def growth(of: Callable[[Condition], float]) -> str:
        ratios = [100 * (of(after) / of(before) - 1) for before, after, _ in trials]
        return f"{statistics.mean(ratios):+5.0f}% ({max(ratios):+4.0f})"

    return (f"{name:22} held {count(lambda one: one.held)}  protected {count(lambda one: one.whole)}  "
            f"gap {growth(lambda one: one.gap_ms)}  path {growth(lambda one: one.links)}  "
            f"moves {sum(moves for _, _, moves in trials)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=SHAPES)
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--cells", type=int, default=8, help="each brings a switch and two edge nodes")
    parser.add_argument("--failures", type=int, default=50)
    parser.add_argument("--overlap", type=int, default=1, help="up to so many parts are down at once")
    parser.add_argument("--pause-ms", type=int, default=3_000, help="after each return; 0 leaves no time to heal")
    parser.add_argument("--turnover", type=int, default=0,
                        help="chains that retire before each failure; compares with the same changes and no failure")
    parser.add_argument("--live", action="store_true")
    parser.add_argument("--threads", type=int, default=1)
    options = parser.parse_args()
    with ThreadPoolExecutor(options.threads) as pool:
        rows = {f"{shape}, {kind}": [pool.submit(trial, options, shape, kind, seed) for seed in options.seeds]
                for shape in options.shapes for kind in options.loads}
        for name, futures in rows.items():
            print(row(name, [future.result() for future in futures]), flush=True)
        print(row("all", [future.result() for futures in rows.values() for future in futures]))


if __name__ == "__main__":
    main()
