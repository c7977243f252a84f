#!/usr/bin/env python3
"""Measures what protected chains lose to a silent part while all controllers are stopped.

    hollowmere generate /tmp/works && bench/switch_over.py /tmp/works edge:10 link:4 switch:2

It first counts the frames that are switched for no fault, and the agents' processor time. For each fault it prints
all misses by cause: much `host_lag` means that the machine has not kept up. For each kind of fault and class of
deadline it prints how many chains lost each number of cycles, and how many lost more than their status's
gap_us. Misses from jitter are left out, and so are chains that are exposed to the part.
"""
from __future__ import annotations

import argparse
import contextlib
import json
import os
import random
import signal
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Iterator

from outage import Fault, choose, cpu_seconds, delivery, failed_hop, injected, spread, tell

sys.path.insert(0, str(Path(__file__).parents[1] / "tests/e2e"))
from harness import Cluster, Json  # noqa: E402

DOWN_S = 1.0
REST_S = 1.0


@contextlib.contextmanager
def controllers_stopped(cluster: Cluster) -> Iterator[None]:
    for controller in cluster.manifest["controllers"]:
        os.kill(controller["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        for controller in cluster.manifest["controllers"]:
            os.kill(controller["pid"], signal.SIGCONT)


def report_calm(cluster: Cluster, seconds: float) -> None:
    agents = cluster.manifest["agents"]

    def totals() -> tuple[int, int]:
        statuses = [tell(agent, op="status") for agent in agents]
        return sum(status["frames_switched"] for status in statuses), sum(status["released"] for status in statuses)

    switched, released = totals()
    used = cpu_seconds(agents)
    time.sleep(seconds)
    cores = (cpu_seconds(agents) - used) / seconds
    switched_now, released_now = totals()
    stalls = spread(tell(agent, op="status")["usual_stall_us"] / 1000 for agent in agents)
    percent = 100 * (switched_now - switched) / (released_now - released)
    print(f"{len(agents)} agents on {cores:.1f} cores, stalls {stalls} ms, load {os.getloadavg()[0]:.0f}; "
          f"with no fault {percent:.2f}% of frames were switched", flush=True)


def lost_of(row: Json) -> int:
    return int(row["cycles"] - row["on_time"] - row["missed"]["jitter"])


def strike(cluster: Cluster, fault: Fault, cycle_us: int, losses: dict[str, Counter[int | str]]) -> None:
    statuses = cluster.get("/v1/ledger")["chains"]
    before = delivery(cluster, cluster.leader())
    leader = cluster.leader()
    with controllers_stopped(cluster):
        time.sleep(0.1)
        with injected(cluster, fault, False, leader):
            time.sleep(DOWN_S)
        time.sleep(REST_S)
    cluster.wait_ready()
    time.sleep(REST_S)
    after = delivery(cluster, cluster.leader())
    causes = {cause: sum(row["missed"][cause] - before[name]["missed"][cause]
                         for name, row in after.items() if name in before)
              for cause in ("no_grant", "host_lag", "lost")}
    print(fault.kind, *fault.nodes, causes, f"load {os.getloadavg()[0]:.0f}", flush=True)
    parts = {*fault.nodes, *(link["id"] for link in fault.links)}
    for status in statuses:
        if status["state"] != "running" or parts & {*status["exposed"]["nodes"], *status["exposed"]["links"]}:
            continue
        lost = lost_of(after[status["id"]]) - lost_of(before[status["id"]])
        if not failed_hop(status, fault):
            losses["chains elsewhere"][lost] += 1
            continue
        deadline_ms = status["spec"]["deadline_us"] // 1000
        row = losses[f"{fault.kind}, deadline from {max(ms for ms in (0, 50, 100) if ms <= deadline_ms):3} ms"]
        row[lost] += 1
        row["over gap_us"] += lost * status["spec"].get("period_us", cycle_us) > status["gap_us"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", type=Path, help="a folder with plant.json and scenario.jsonl")
    parser.add_argument("faults", nargs="*", metavar="KIND:COUNT", help="edge, link or switch")
    parser.add_argument("--protection", choices=("edge", "full"), default="full")
    parser.add_argument("--chains", type=int, help="load only so many of the first chains")
    parser.add_argument("--agents", type=int, help="as for `up`")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    plant = json.loads((options.workload / "plant.json").read_text())
    events = [json.loads(line) for line in (options.workload / "scenario.jsonl").read_text().splitlines()]
    puts = [event | {"chain": event["chain"] | {"protection": options.protection}} for event in events
            if event["at_ms"] == 0 and event["op"] == "put"]
    rng = random.Random(options.seed)
    losses: dict[str, Counter[int | str]] = defaultdict(Counter)
    with tempfile.TemporaryDirectory(prefix="hollowmere-switch-over-") as folder, contextlib.ExitStack() as cleanup:
        cluster = Cluster(Path(folder), plant, agents=options.agents)
        cleanup.callback(cluster.down)
        cluster.up()
        cluster.replay(puts[:options.chains])
        time.sleep(REST_S)
        print(len(cluster.get("/v1/ledger")["chains"]), "chains")
        report_calm(cluster, 5)
        for kind, count in (word.split(":") for word in options.faults):
            for _ in range(int(count)):
                strike(cluster, choose(kind, plant, rng), plant["cycle_us"], losses)
    for name, row in sorted(losses.items()):
        keys = sorted(row, key=lambda key: str(key).zfill(9))
        print(f"{name}: " + ", ".join(f"{key}: {row[key]}" for key in keys))


if __name__ == "__main__":
    main()
