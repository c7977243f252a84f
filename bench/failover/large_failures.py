#!/usr/bin/env python3
"""Measures large failures on a real cluster during a changeover, and compares the revoked with those of `schedule`.

    bench/failover/large_failures.py [CASE ...]

  room        one of the two server rooms of bench/planner/plants.py goes dark, with its switches
  campus      the same for one of the 20 server rooms of its campus
  passive-room, passive-campus    those two with passive switches
  hosted-campus   the last with hosted devices and attached chains; it has no programs, so it is only for --write
  halls-67    1,200 neighbouring edge nodes of the site's 10,000 fall silent, with 67% of its compute booked
  halls-90    1,000 of them and the leader, with 90% booked
  works       40 nodes of the steelworks
  batches     the same, with 8,000 chains that share 12 programs

Each case ends with a line of JSON. `replay` checks the run's record, and the script stops if that check fails.
"""
from __future__ import annotations

import argparse
import json
import resource
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from operator import itemgetter
from pathlib import Path

from trial import Json, harness

# Importing `trial` has put bench/ on the path.
import batched_outages

PLANTS = Path(__file__).parents[1] / "planner/plants.py"
PASSIVE_SWITCHES = PLANTS.with_name("passive_switches.py")
FAILS_AT_MS = 4_000
ENDS_AT_MS = 7_000
REST_S = 8  # a load stalls the agents, and for some seconds after a stall they are slower to report a silence


@dataclass
class Case:
    write: Callable[[Path], object]
    fails: Callable[[list[Json]], list[Json]]  # picks from the plant's nodes
    agents: int
    traffic: float
    with_leader: bool = False


def generated(*options: object) -> Callable[[Path], object]:
    return lambda folder: harness.run("generate", folder, "--seconds", ENDS_AT_MS // 1000, *options)


def of_family(name: str) -> Callable[[Path], object]:
    return lambda folder: subprocess.check_output([sys.executable, "-B", PLANTS, name, folder, "1"])


def passive(name: str) -> Callable[[Path], object]:
    def write(folder: Path) -> None:
        subprocess.check_output([sys.executable, "-B", PASSIVE_SWITCHES, "--cases", name, "--write", folder])
        for file in ("plant.json", "scenario.jsonl"):
            (folder / f"{name}-1" / file).replace(folder / file)
    return write


def hosted(name: str) -> Callable[[Path], object]:
    def write(folder: Path) -> None:
        passive(name)(folder)
        plant, scenario = folder / "plant.json", folder / "scenario.jsonl"
        plant.write_text(json.dumps(json.loads(plant.read_text()) | {"small_dscp": 48, "small_pcp": 6}))
        events = [json.loads(line) for line in scenario.read_text().splitlines()]
        write_events(scenario, [event | {"chain": event["chain"] | {"attached": True}} for event in events
                                if event["op"] == "put" and event["at_ms"] == 0])
        harness.run("assign", plant, scenario, "--hosts", 3, "--out", plant)
    return write


def in_zone(zone: str) -> Callable[[list[Json]], list[Json]]:
    return lambda nodes: [node for node in nodes if node["zone"] == zone]


def first_edges(count: int) -> Callable[[list[Json]], list[Json]]:
    return lambda nodes: [node for node in nodes if node["kind"] == "edge"][:count]


SITE = ("--edge-nodes", 10_000, "--changes-per-second", 200)
CASES = {
    "room": Case(of_family("rooms"), in_zone("east"), 16, 0.1),
    "campus": Case(of_family("campus"), in_zone("block13-it"), 16, 0.01),
    "passive-room": Case(passive("rooms"), in_zone("east"), 16, 0.1),
    "passive-campus": Case(passive("campus"), in_zone("block13-it"), 16, 0.01),
    "hosted-campus": Case(hosted("campus"), in_zone("block13-it"), 16, 0.01),
    "halls-67": Case(generated(*SITE), first_edges(1_200), 16, 0.01),
    "halls-90": Case(generated(*SITE, "--chains", 102_000), first_edges(1_000), 16, 0.01, with_leader=True),
    "works": Case(generated(), first_edges(40), 16, 1),
    "batches": Case(lambda folder: batched_outages.write_workload(Path(harness.BINARY), folder, 8_000, True),
                    first_edges(40), 16, 0.25),
}


def write_events(path: Path, events: list[Json]) -> Path:
    path.write_text("".join(json.dumps(event) + "\n" for event in events))
    return path


def write_case(case: Case, folder: Path) -> list[Json]:
    """Leaves plant.json and scenario.jsonl in the folder, and gives the scenario's events."""
    case.write(folder)
    nodes = case.fails(json.loads((folder / "plant.json").read_text())["nodes"])
    failure: Json = {"at_ms": FAILS_AT_MS, "op": "fail", "how": "pause", "nodes": [node["id"] for node in nodes]}
    failure |= {"controllers": ["leader"]} if case.with_leader else {}
    events = [event for event in map(json.loads, (folder / "scenario.jsonl").read_text().splitlines())
              if event["op"] in ("put", "retire") and event["at_ms"] <= ENDS_AT_MS]
    events = sorted([*events, failure], key=itemgetter("at_ms"))
    write_events(folder / "scenario.jsonl", events)
    return events


def revoked_offline(folder: Path, events: list[Json]) -> int:
    until_failure = write_events(folder / "offline.jsonl", [event for event in events if event["at_ms"] <= FAILS_AT_MS])
    return int(harness.run_json("schedule", folder / "plant.json", until_failure)["revoked"])


def measure(case: Case, folder: Path, options: argparse.Namespace) -> Json:
    events = write_case(case, folder)
    offline = revoked_offline(folder, events) if options.offline else None
    with harness.Cluster(folder / "run", folder / "plant.json", 3, case.agents, case.traffic) as cluster:
        load = cluster.replay([event for event in events if event["at_ms"] == 0])["load"]
        time.sleep(REST_S)
        report = cluster.replay([event for event in events if event["at_ms"] > 0])
    fault = report["faults"][0]
    return {"load": load, "waits_ms": report["waits_ms"],
            **{key: fault[key] for key in ("displaced", "revoked", "unresolved")},
            "revoked_offline": offline, "slowest_ms": fault["slowest_ms"],
            "running_p50_p99_ms": [fault["replacement_ms"].get(key) for key in ("p50", "p99")],
            "outage_p99_ms": fault["outage_ms"].get("p99"),
            "healthy_displaced": report["false_alarms"]["chains_displaced"],
            "healthy_missed": report["delivery"]["healthy_paths"]["missed"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="CASE", help="default: all")
    parser.add_argument("--offline", action="store_true", help="also count what `schedule` revokes")
    parser.add_argument("--write", type=Path, metavar="DIR", help="only write each case to a folder in DIR")
    options = parser.parse_args()
    if unknown := set(options.cases) - CASES.keys():
        parser.error(f"no such case: {', '.join(sorted(unknown))}")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    for name in options.cases or [name for name in CASES if options.write or name != "hosted-campus"]:
        if options.write:
            (options.write / name).mkdir(parents=True)
            write_case(CASES[name], options.write / name)
            continue
        with tempfile.TemporaryDirectory(prefix="large-failures-") as folder:
            print(json.dumps({"case": name, **measure(CASES[name], Path(folder), options)}), flush=True)


if __name__ == "__main__":
    main()
