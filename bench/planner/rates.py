#!/usr/bin/env python3
"""Fills a plant with 30 fps, 60 fps and 10 ms chains, and prints a Markdown table of how close each way of stating
the cameras comes to the fluid limit. Each ledger is checked by `verify`.

usage: rates.py [SEEDS]

The fluid limit is the longest prefix of the requests whose real frames fit the sum of all lanes, or the trunk. A plant
counts as full at its 30th refusal, and the load that it holds then is given too, since small chains fit longest.
"""
from __future__ import annotations

import json
import random
import statistics
import sys
import tempfile
from itertools import accumulate
from pathlib import Path

from compare import Json, run, schedule

EDGES, LANES, CAMERAS, TRUNK_MBPS = 40, 4, 40, 10_000
MIXES = {"10 ms alone": [100], "30 fps alone": [30], "30 and 60 fps": [30, 60], "30, 60 fps and 10 ms": [30, 60, 100]}
NEXT_PERIOD_US = {30: 25_000, 60: 12_500}
WAYS = {"`rate_hz`": 100_000, "the next faster period": 100_000, "`rate_hz`, hyperperiod 10 ms": 10_000}


def plant(hyperperiod_us: int) -> Json:
    """Cameras on one switch, edge nodes and the PLC on another, and a trunk between them."""
    nodes: list[Json] = [{"id": name, "kind": "switch"} for name in ("field", "room")]
    nodes += [{"id": f"edge{i}", "kind": "edge", "lanes": LANES} for i in range(EDGES)]
    nodes += [{"id": name, "kind": "device"} for name in ["plc", *(f"cam{i}" for i in range(CAMERAS))]]
    links = [{"id": f"to-{node['id']}", "a": node["id"], "b": "field" if "cam" in node["id"] else "room",
              "mbps": 10_000} for node in nodes[2:]]
    links.append({"id": "trunk", "a": "field", "b": "room", "mbps": TRUNK_MBPS})
    return {"name": "rates", "cycle_us": 10_000, "slot_us": 125, "hyperperiod_us": hyperperiod_us, "nodes": nodes,
            "links": links}


def request(draw: random.Random, number: int, rate: int, scarce: str) -> tuple[Json, float]:
    """A spec without its period, and the share of the scarce resource that its frames take."""
    wcet_us = 125 * draw.randint(*((4, 24) if rate == 100 else (16, 64))) if scarce == "lanes" else 125
    frames = 1 if scarce == "lanes" else draw.randint(*((4, 20) if rate == 100 else (20, 100)))
    spec = {"id": f"c{number}", "source": f"cam{draw.randrange(CAMERAS)}", "sink": "plc", "deadline_us": 40_000,
            "bytes": 1500 * frames, "stages": [{"wcet_us": wcet_us, "out_bytes": 64}]}
    return spec, rate * (wcet_us / (EDGES * LANES) if scarce == "lanes" else frames * 1542 * 8 / TRUNK_MBPS) / 1e6


def fill(folder: Path, rates: list[int], scarce: str, way: str, seed: int) -> tuple[float, float]:
    """The chains held as a share of the fluid limit, and the useful load."""
    draw = random.Random(seed)
    events, shares = [], []
    for number in range(2500):
        rate = draw.choice(rates)
        spec, share = request(draw, number, rate, scarce)
        if rate != 100:
            spec.update({"rate_hz": rate} if "rate_hz" in way else {"period_us": NEXT_PERIOD_US[rate]})
        events.append(json.dumps({"at_ms": 0, "op": "put", "chain": spec}) + "\n")
        shares.append(share)
    limit = sum(total <= 1 for total in accumulate(shares))
    (folder / "plant.json").write_text(json.dumps(plant(WAYS[way])), encoding="utf-8")
    (folder / "scenario.jsonl").write_text("".join(events[:limit + 200]), encoding="utf-8")
    refused = [int(refusal["id"][1:]) for refusal in schedule(folder, folder / "ledger.json")["refusals"][:30]]
    run("verify", folder / "plant.json", folder / "ledger.json")
    held = [share for number, share in enumerate(shares[:refused[-1]]) if number not in refused]
    return len(held) / limit, sum(held)


def main() -> None:
    seeds = range(1, 1 + (int(sys.argv[1]) if len(sys.argv) > 1 else 3))
    print("| Scarce | Chains | " + " | ".join(WAYS) + " |\n" + "|---" * (2 + len(WAYS)) + "|")
    with tempfile.TemporaryDirectory() as folder:
        for scarce in ("lanes", "trunk"):
            for title, rates in MIXES.items():
                cells = []
                for way in WAYS:
                    chains, load = zip(*(fill(Path(folder), rates, scarce, way, seed) for seed in seeds))
                    cells.append(f"{statistics.mean(chains):.1%} (load {statistics.mean(load):.1%})")
                print(f"| {scarce} | {title} | " + " | ".join(cells) + " |", flush=True)


if __name__ == "__main__":
    main()
