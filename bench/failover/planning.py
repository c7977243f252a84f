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
from pathlib import Path

import trial
from trial import Json, harness

RUNS = 3


def cpu_seconds(cluster: harness.Cluster) -> float:
    stats = (Path(f"/proc/{each['pid']}/stat").read_text().rsplit(")", 1)[1].split()
             for each in cluster.manifest["controllers"])
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / 100


def measure(name: str, arguments: list[str | Path], cluster: harness.Cluster | None = None, probe: Json | None = None
            ) -> None:
    """The probe is a chain that is put as a dry run, over and over, while the command runs."""
    seconds, waits, cpu = [], [0.0], cpu_seconds(cluster) if cluster else 0
    for _ in range(RUNS):
        began = time.monotonic()
        with subprocess.Popen([harness.BINARY, *arguments, *(["--dir", cluster.dir] if cluster else [])],
                              stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as command:
            while cluster and probe and command.poll() is None:
                asked = time.monotonic()
                cluster.request("PUT", "/v1/chains/probe?dry_run=true", probe, len(waits) % len(cluster.urls))
                waits.append(time.monotonic() - asked)
                time.sleep(0.01)
        seconds.append(time.monotonic() - began)
        if command.returncode not in (0, 1, 3):
            raise SystemExit(f"{name} exited with {command.returncode}")
    used = f"; controllers' CPU {(cpu_seconds(cluster) - cpu) / RUNS:.2f} s" if cluster else ""
    others = f"; other puts p99 {1000 * sorted(waits)[len(waits) * 99 // 100]:.0f} ms" if probe else ""
    print(f"{name:32} {'; '.join(f'{each:.2f}' for each in seconds)} s{used}{others}", flush=True)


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
