#!/usr/bin/env python3
"""Times the planning commands on a loaded cluster, and another client's puts meanwhile.

    hollowmere generate /tmp/works --seconds 0
    bench/failover/planning.py build/bin/hollowmere /tmp/works --agents 8 --traffic 0
"""
from __future__ import annotations

import csv
import json
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import trial
from trial import Json, harness

RUNS = 3


def cpu_seconds(cluster: harness.Cluster) -> float:
    stats = (Path(f"/proc/{each['pid']}/stat").read_text().rsplit(")", 1)[1].split()
             for each in cluster.manifest["controllers"])
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / 100


def probe_while(cluster: harness.Cluster, probe: Json, goes_on: Callable[[], bool]) -> list[float]:
    """Puts the chain as a dry run over and over, at each controller in turn, and gives the waits."""
    waits: list[float] = []
    while not waits or goes_on():
        asked = time.monotonic()
        cluster.request("PUT", "/v1/chains/probe?dry_run=true", probe, len(waits) % len(cluster.urls))
        waits.append(time.monotonic() - asked)
        time.sleep(0.01)
    return waits


def p99_ms(waits: list[float]) -> str:
    return f"{1000 * sorted(waits)[len(waits) * 99 // 100]:.0f} ms"


def measure(name: str, arguments: list[str | Path], cluster: harness.Cluster | None = None, probe: Json | None = None
            ) -> None:
    """With a probe, each run is followed by as long a time with only the probe."""
    seconds, cpu = [], 0.0
    beside: list[float] = []
    alone: list[float] = []
    for _ in range(RUNS):
        began, cpu = time.monotonic(), cpu - (cpu_seconds(cluster) if cluster else 0)
        with subprocess.Popen([harness.BINARY, *arguments, *(["--dir", str(cluster.dir)] if cluster else [])],
                              stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as command:
            if cluster and probe:
                beside += probe_while(cluster, probe, lambda: command.poll() is None)
        seconds.append(time.monotonic() - began)
        cpu += cpu_seconds(cluster) if cluster else 0
        if command.returncode not in (0, 1, 3):
            raise SystemExit(f"{name} exited with {command.returncode}")
        if cluster and probe:
            alone += probe_while(cluster, probe, lambda: time.monotonic() < began + 2 * seconds[-1])
    used = f"; controllers' CPU {cpu / RUNS:.2f} s" if cluster else ""
    others = f"; other puts' p99 {p99_ms(beside)}, and {p99_ms(alone)} without it" if probe else ""
    print(f"{name:34} {'; '.join(f'{each:.2f}' for each in seconds)} s{used}{others}", flush=True)


def as_sheets(plant: Json, folder: Path) -> Path:
    for name in ("nodes", "links"):
        with (folder / f"{name}.csv").open("w", newline="") as file:
            sheet = csv.DictWriter(file, sorted({key for part in plant[name] for key in part}), delimiter=";")
            sheet.writeheader()
            sheet.writerows({**part, "labels": ",".join(part["labels"])} if "labels" in part else part
                            for part in plant[name])
    (folder / "sheets.json").write_text(json.dumps({**plant, "nodes": "nodes.csv", "links": "links.csv"}))
    return folder / "sheets.json"


def main() -> None:
    options = trial.arguments(__doc__).parse_args()
    plant = json.loads((options.workload / "plant.json").read_text())
    chains = [event["chain"] for event in trial.events_of(options) if event["at_ms"] == 0 and "chain" in event]
    edges = [node["id"] for node in plant["nodes"] if node["kind"] == "edge"]
    gone = set(edges[::10])
    smaller = {**plant, "nodes": [node for node in plant["nodes"] if node["id"] not in gone],
               "links": [link for link in plant["links"] if not gone & {link["a"], link["b"]}]}
    with trial.started(options, plant) as cluster:
        trial.load(cluster, chains)
        other, ledger = cluster.folder / "smaller.json", cluster.folder / "chains.json"
        other.write_text(json.dumps(smaller))
        ledger.write_text(cluster.cli("get", "-o", "json").stdout)
        print(f"{len(plant['nodes'])} nodes, {len(plant['links'])} links, {len(chains)} chains offered")
        measure("what-if --all", ["what-if", "--all"], cluster, {**chains[0], "id": "probe"})
        measure("capacity", ["capacity", chains[0]["id"]], cluster)
        measure("capacity --new-sources", ["capacity", chains[0]["id"], "--new-sources"], cluster)
        measure("plan --plant, a tenth fewer nodes", ["plan", "--plant", other], cluster)
        measure("schedule of get -o json", ["schedule", other, ledger])
        measure("validate, from CSV", ["validate", as_sheets(plant, cluster.folder)])


if __name__ == "__main__":
    main()
