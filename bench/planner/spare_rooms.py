#!/usr/bin/env python3
"""Measures what `zone` protection costs with two, three and four server rooms.

Usage: spare_rooms.py BINARY SEED

It takes the shops and chains of `plants.py rooms`, and gives them so few servers that those run out first. For each
number of rooms it prints the lanes' time that `schedule` holds with no protection, and the share of that which it holds
if all chains ask for `zone`. The ideal is a half, two thirds and three quarters.
"""
import json
import subprocess
import sys
import tempfile
from pathlib import Path

import plants
from plants import Json

SERVERS = {"gpu": 24, "cpu": 4}  # in all rooms together, rounded up to the same number in each


def with_rooms(works: plants.Works, count: int) -> Json:
    """Each room is one switch with its servers, and a fibre to every hub."""
    nodes = [node for node in works.nodes.values() if node["zone"].startswith("shop")]
    kept = {node["id"] for node in nodes}
    links = [link for link in works.links if {link["a"], link["b"]} <= kept]
    for room in (f"room{number}" for number in range(count)):
        servers = [{"id": f"{room}-{chip}{number}", "kind": "edge", "zone": room, "lanes": plants.LANES[chip],
                    "labels": [chip], "jitter": chip}
                   for chip, total in SERVERS.items() for number in range(-(-total // count))]
        others = [node["id"] for node in nodes if node["id"].startswith("hub")] + [one["id"] for one in servers]
        links += [{"id": f"{room}~{other}", "a": room, "b": other, "mbps": 40_000} for other in others]
        nodes += [{"id": room, "kind": "switch", "zone": room}, *servers]
    jitter = {name: {"table": table} for name, table in plants.JITTER.items()}
    return works.timing | {"jitter": jitter, "nodes": nodes, "links": links}


def lanes_held(binary: str, plant: Json, chains: list[Json], protection: str) -> float:
    with tempfile.TemporaryDirectory() as folder:
        plant_file, puts, ledger = (Path(folder, name) for name in ("plant.json", "puts.jsonl", "ledger.json"))
        plant_file.write_text(json.dumps(plant))
        asked = (chain | {"standby": False, "protection": protection} for chain in chains)
        puts.write_text("".join(json.dumps({"at_ms": 0, "op": "put", "chain": chain}) + "\n" for chain in asked))
        subprocess.run([binary, "schedule", plant_file, puts, "--ledger", ledger], check=True, capture_output=True)
        specs = [status["spec"] for status in json.loads(ledger.read_text())["chains"]]
    return float(sum(stage["wcet_us"] * (spec.get("rate_hz") or 1e6 / spec["period_us"]) / 1e6
                     for spec in specs for stage in spec["stages"]))


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    works = plants.rooms(int(sys.argv[2]), 1)
    chains = [event["chain"] for event in works.events if event["at_ms"] == 0]
    for count in (2, 3, 4):
        plain, protected = (lanes_held(sys.argv[1], with_rooms(works, count), chains, level)
                            for level in ("none", "zone"))
        print(f"{count} rooms: {plain:.1f} lanes unprotected, and {100 * protected / plain:.0f}% of that with zone")


if __name__ == "__main__":
    main()
