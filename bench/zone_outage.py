#!/usr/bin/env python3
"""Measures what `zone` protection holds, and what its chains lose when a server room goes dark.

    bench/planner/plants.py rooms /tmp/rooms 1 && bench/zone_outage.py /tmp/rooms east west --agents 6

The third of the chains with the highest priority ask for it. It prints how many get it, and what the agents do with no
fault: their processor time, and the frames that they switch. Then each room falls silent twice, once with all
controllers stopped and once during the workload's changeover. For the protected chains that were in the room, it
prints how long each kind was out, and how many passed their gap_us or the aim of 30 ms or one period.
"""
from __future__ import annotations

import argparse
import contextlib
import json
import os
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from outage import Fault, delivery, injected
from switch_over import controllers_stopped, lost_of, report_calm

from harness import Cluster, Json

WATCHDOG_US = 30_000
DARK_S = 3.0
REST_S = 2.0
PROTECTED_AGAIN_S = 30


def period_us(spec: Json) -> float:
    return float(1e6 / spec["rate_hz"] if "rate_hz" in spec else spec["period_us"])


def ask_for_zones(events: list[Json], fields: Json) -> set[str]:
    """Changes the puts in place, and gives the ids of the chains that ask."""
    first = [event["chain"] for event in events if event["at_ms"] == 0]
    first.sort(key=lambda spec: -int(spec["priority"]))
    asking = {spec["id"] for spec in first[:len(first) // 3]}
    for event in events:
        if event["op"] == "put" and event["chain"]["id"] in asking:
            event["chain"] |= fields
    return asking


def protected(cluster: Cluster) -> list[Json]:
    return [status for status in cluster.get("/v1/ledger")["chains"] if status["spec"].get("protection") == "zone"
            and status["state"] == "running" and not status.get("protection_missing")]


def report_losses(statuses: list[Json], before: dict[str, Json], after: dict[str, Json]) -> None:
    outages: Counter[tuple[str, float]] = Counter()
    causes: Counter[str] = Counter()
    over_gap = over_aim = 0
    for status in statuses:
        period = period_us(status["spec"])
        out_us = (lost_of(after[status["id"]]) - lost_of(before[status["id"]])) * period
        outages[status["spec"]["labels"]["kind"], round(out_us / 1000, 1)] += 1
        if out_us > status["gap_us"] + period / 2:
            over_gap += 1
            causes += Counter[str](after[status["id"]]["missed"]) - Counter[str](before[status["id"]]["missed"])
        over_aim += out_us > max(WATCHDOG_US, period)
    print(f"  {len(statuses)} protected chains there: {over_gap} over gap_us {dict(causes)}, {over_aim} over the aim;"
          + ",".join(f" {count} {kind} out for {ms} ms" for (kind, ms), count in sorted(outages.items())), flush=True)


def darken(cluster: Cluster, nodes: list[str], changeover: list[Json]) -> None:
    """With no changeover, the controllers are stopped instead."""
    leader = cluster.leader()
    before = delivery(cluster, leader)
    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as stack:
        if changeover:
            pool.submit(cluster.replay, changeover)
            time.sleep(changeover[-1]["at_ms"] / 2000)
        hit = [status for status in protected(cluster) if status["id"] in before
               and any(hop.get("node") in nodes for grant in status["grants"] for hop in grant["hops"])]
        if not changeover:
            stack.enter_context(controllers_stopped(cluster))
        with injected(cluster, Fault("zone", nodes), False, leader):
            time.sleep(DARK_S)
            if changeover:
                revoked = [one for one in cluster.get("/v1/ledger")["chains"] if one["state"] == "revoked"]
                print(f"  revoked: {len(revoked)}, of which",
                      sum(one["spec"].get("protection") == "zone" for one in revoked), "asked for protection")
        time.sleep(REST_S)
    cluster.wait_ready()
    time.sleep(REST_S)
    report_losses(hit, before, delivery(cluster, cluster.leader()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", type=Path, help="a folder with plant.json and scenario.jsonl")
    parser.add_argument("rooms", nargs="*", help="the zones to darken")
    parser.add_argument("--agents", type=int, help="as for `up`")
    parser.add_argument("--survival-us", type=int, help="for the chains whose period is no longer")
    options = parser.parse_args()
    plant = json.loads((options.workload / "plant.json").read_text())
    events = [json.loads(line) for line in (options.workload / "scenario.jsonl").read_text().splitlines()]
    asking = ask_for_zones(events, {"protection": "zone"})
    for spec in (event["chain"] for event in events if event["op"] == "put" and event["chain"]["id"] in asking):
        if options.survival_us and period_us(spec) <= options.survival_us:
            spec["survival_us"] = options.survival_us
    restored_ms = next(event["at_ms"] for event in events if event["op"] == "restore")
    changeover = [event for event in events if event["op"] == "put" and 0 < event["at_ms"] < restored_ms]
    changeover = [event | {"at_ms": event["at_ms"] - changeover[0]["at_ms"] + 1} for event in changeover]
    with tempfile.TemporaryDirectory(prefix="hollowmere-zone-outage-") as folder, \
            Cluster(Path(folder), plant, agents=options.agents) as cluster:
        cluster.replay([event for event in events if event["at_ms"] == 0])
        time.sleep(REST_S)
        held = protected(cluster)
        ticks = Counter(status["grants"][0].get("tick_us") for status in held)
        print(f"{len(held)} of {len(asking)} that ask are protected; by tick_us: {dict(ticks)}")
        report_calm(cluster, 5)
        for room in options.rooms:
            for puts in ([], changeover):
                end = time.monotonic() + PROTECTED_AGAIN_S
                while len(protected(cluster)) < len(held) and time.monotonic() < end:
                    time.sleep(1)
                print(room, "during a changeover" if puts else "with no controller", f"(load {os.getloadavg()[0]:.0f})")
                darken(cluster, [node["id"] for node in plant["nodes"] if node["zone"] == room], puts)


if __name__ == "__main__":
    main()
