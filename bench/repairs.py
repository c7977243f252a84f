#!/usr/bin/env python3
"""Measures how long the slowest repair takes on a real cluster, and how long another client waits meanwhile.

    bench/repairs.py WORKLOAD [--agents 200] [--cores 2]

It loads the scenario's first chains, and then makes each of its `fail` events in turn, while its other changes run.
The parts are restored after each. The other client reads a chain, and puts and retires one with no stage, between two
devices of a switch that has no chain on the failed parts. Times are p50/p99/max in milliseconds.
"""
from __future__ import annotations

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Iterator

from outage import BINARY, Cluster, Fault, Json, Timeline, Watcher, injected, spread

DOWN_S = 3.0


def devices_by_switch(plant: Json) -> dict[str, list[str]]:
    devices = {node["id"] for node in plant["nodes"] if node["kind"] == "device"}
    found: dict[str, list[str]] = defaultdict(list)
    for link in plant["links"]:
        for device, switch in ((link["a"], link["b"]), (link["b"], link["a"])):
            if device in devices:
                found[switch].append(device)
    return found


def parts_of(status: Json) -> set[str]:
    return {hop[key] for grant in status["grants"] for hop in grant["hops"] for key in ("node", "link", "from")
            if key in hop}


def bystander(plant: Json, chains: list[Json], failed: set[str]) -> Json | None:
    near = set().union(*(parts for parts in map(parts_of, chains) if parts & failed))
    for switch, devices in reversed(devices_by_switch(plant).items()):
        if switch not in near | failed and len(devices) > 1:
            return {"id": "bystander", "source": devices[0], "sink": devices[1], "deadline_us": 100_000, "bytes": 64}
    return None


@contextlib.contextmanager
def other_client(cluster: Cluster, controller: int, spec: Json | None) -> Iterator[dict[str, list[float]]]:
    waits: dict[str, list[float]] = defaultdict(list)
    stopped = threading.Event()

    def ask() -> None:
        while not stopped.wait(0.005):
            for method in ("GET", "PUT", "DELETE") if spec else ("GET",):
                began = time.monotonic()
                cluster.request(method, "/v1/chains/bystander", spec if method == "PUT" else None, controller)
                waits[method].append(1000 * (time.monotonic() - began))

    thread = threading.Thread(target=ask)
    thread.start()
    try:
        yield waits
    finally:
        stopped.set()
        thread.join()


def report(fault: Fault, timelines: dict[str, Timeline]) -> str:
    failed = {*fault.nodes, *(link["id"] for link in fault.links)}
    ends: Counter[str] = Counter()
    ms: dict[str, list[float]] = defaultdict(list)
    for timeline in timelines.values():
        before = [status for at, status in timeline if at < fault.at][-1:]
        during = [(at, status["state"]) for at, status in timeline if fault.at <= at <= fault.until]
        if not before or not parts_of(before[0]) & failed or all(state != "displaced" for _, state in during):
            continue
        last = max(index for index, (_, state) in enumerate(during) if state == "displaced")
        at, state = during[last + 1] if last + 1 < len(during) else (fault.until, "displaced")
        ends[state] += 1
        ms[state].append(1000 * (at - fault.at))
    return ", ".join(f"{count} {state} after {spread(ms[state])}" for state, count in sorted(ends.items()))


def hold_to_cores(cluster: Cluster, count: int) -> None:
    """Each controller gets cores of its own."""
    cores = sorted(os.sched_getaffinity(0))
    for index, controller in enumerate(cluster.manifest["controllers"]):
        for thread in Path(f"/proc/{controller['pid']}/task").iterdir():
            os.sched_setaffinity(int(thread.name), cores[index * count:(index + 1) * count])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", type=Path, help="a folder with plant.json and scenario.jsonl")
    parser.add_argument("--agents", type=int, help="as for `up`")
    parser.add_argument("--traffic", type=float, default=0.01, help="as for `up`")
    parser.add_argument("--cores", type=int, help="hold each controller to so many")
    options = parser.parse_args()
    plant = json.loads((options.workload / "plant.json").read_text())
    events = [json.loads(line) for line in (options.workload / "scenario.jsonl").read_text().splitlines()]
    links = {link["id"]: link for link in plant["links"]}
    faults = [Fault("leader" if "controllers" in event else "parts", event.get("nodes", []),
                    [links[name] for name in event.get("links", [])]) for event in events if event["op"] == "fail"]
    changes = [event for event in events if event["op"] in ("put", "retire")]
    with tempfile.TemporaryDirectory(prefix="hollowmere-repairs-") as folder, contextlib.ExitStack() as cleanup:
        cluster = cleanup.enter_context(Cluster(Path(folder), plant, agents=options.agents, traffic=options.traffic))
        cluster.replay([event for event in changes if event["at_ms"] == 0])
        if options.cores:
            hold_to_cores(cluster, options.cores)
        watcher = Watcher(cluster)
        specs = [bystander(plant, watcher.start["chains"], {*fault.nodes, *(link["id"] for link in fault.links)})
                 for fault in faults]
        later = Path(folder) / "changes.jsonl"
        later.write_text("".join(json.dumps(event) + "\n" for event in changes if event["at_ms"] > 0))
        replay = cleanup.enter_context(subprocess.Popen([BINARY, "replay", later, "--dir", cluster.dir],
                                                        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        cleanup.callback(replay.kill)
        waits = []
        for fault, spec in zip(faults, specs):
            time.sleep(2)
            cluster.wait_ready()
            with injected(cluster, fault, False) as controller, other_client(cluster, controller, spec) as waited:
                time.sleep(DOWN_S)
            waits.append(waited)
        timelines = watcher.timelines()
        print(f"{len(watcher.start['chains'])} chains; load {os.getloadavg()[0]:.0f}")
        for fault, waited in zip(faults, waits):
            print(f"{len(fault.nodes)} nodes and {len(fault.links)} links{' and the leader' * (fault.kind == 'leader')}:",
                  f"{report(fault, timelines)}; others:", *(f"{method} {spread(ms)}" for method, ms in waited.items()))


if __name__ == "__main__":
    main()
