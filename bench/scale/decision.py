#!/usr/bin/env python3
"""Saturates three controllers, and prints what a decision costs each kind of thread.

    bench/scale/decision.py [options of `hollowmere bench`]

Each figure is for the leader and then for one follower: microseconds of processor time for each decision of the whole
cluster, and how busy that kept one such thread. HOLLOWMERE names another program than the one in build/.
"""
from __future__ import annotations

import json
import sys
import time
from collections import Counter
from pathlib import Path

from rig import Controller, bench, controllers_in, harness

# The benchmark sends one retirement, which needs no plan, for every two puts.
DECISIONS_PER_PLAN = 1.5
SECONDS = 3


def counted(members: list[Controller], name: str) -> int:
    return sum(member.cluster()["counters"][name] for member in members)


def decisions(members: list[Controller]) -> float:
    return DECISIONS_PER_PLAN * (counted(members, "plans") - counted(members, "lost_races"))


def main() -> None:
    with bench("rate", None, *sys.argv[1:]) as running:
        members = controllers_in(running.under_load(0))

        def is_adding() -> bool:
            time.sleep(0.1)
            return b'"state"' in members[0].send("GET", "/v1/chains/bench1-0-1")

        harness.wait_for(is_adding, "the clients to begin")
        time.sleep(0.5)
        members.insert(0, members.pop(members[0].cluster()["leader"]))
        made, lost, began = decisions(members), counted(members, "lost_races"), time.monotonic()
        before = [member.cpu_seconds() for member in members[:2]]
        time.sleep(SECONDS)
        after = [member.cpu_seconds() for member in members[:2]]
        made, lost, took = decisions(members) - made, counted(members, "lost_races") - lost, time.monotonic() - began
        threads = Counter(name.read_text().strip() for name in Path(f"/proc/{members[0].pid}/task").glob("*/comm"))
        used = {name: [now[name] - was[name] for was, now in zip(before, after)] for name in after[0]}
        report = running.result("rate")
    print(json.dumps({
        "per_second": report["saturation"]["per_second"], "p99_ms": report["saturation"]["decided_ms"]["p99"],
        "failed_checks": report["failed_checks"], "lost_races_percent": round(100 * lost / made, 1),
        "us": {name: [round(1e6 * one / made, 1) for one in both] for name, both in used.items() if max(both) > 0.1},
        "busy_percent": {name: [round(100 * one / took / threads[name]) for one in both]
                         for name, both in used.items() if max(both) / took / threads[name] > 0.4}}))


if __name__ == "__main__":
    main()
