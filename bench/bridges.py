#!/usr/bin/env python3
"""Measures real frames on a ring of Linux bridges: beside a flood, through cuts, and through dead switches.

Run it as root. It prints a line of JSON for each scene. tests/networks/running_ring.py has the plant.
"""
# mypy: disable-error-code="no-untyped-call"
from __future__ import annotations

import argparse
import json
import os
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any, Callable

sys.path.insert(0, str(Path(__file__).parents[1] / "tests/networks"))
import running_ring  # noqa: E402
from bed import Bed  # noqa: E402
from harness import BINARY  # noqa: E402
from running_ring import SERVERS, RunningRing  # noqa: E402


def heard_during(ring: RunningRing, action: Callable[[], object]) -> dict[str, list[Any]]:
    """Each chain's causes, with None for a result that its sink took in time."""
    before = {chain: len(ring.heard(chain)) for chain in SERVERS}
    action()
    return {chain: [cause for line in ring.heard(chain)[first:]
                    for cause in ["late"] * line["skipped"] + [line["cause"]]]
            for chain, first in before.items()}


def flood(ring: RunningRing, mbps: int, seconds: int) -> None:
    heard = heard_during(ring, lambda: [each.wait() for each in [
        ring.bed.flood(switch, "edge-1", 1.5 * mbps, seconds) for switch in ("sw-1", "sw-3")]])
    print(json.dumps({"scene": "flood", "heard": {chain: Counter(causes) for chain, causes in heard.items()},
                      "reserved_packets_at_the_flooded_server": ring.bed.queues()["sw-3", "to-edge-1"]["packets"],
                      "reserved_drops": sum(ring.bed.drops().values()),
                      "ordinary_drops": sum(ring.bed.drops("ordinary").values())}), flush=True)


def fail(ring: RunningRing, part: str, links: set[str], period_ms: int) -> None:
    hit = [chain for chain in SERVERS if ring.links_of(chain) & links]
    decided: dict[str, tuple[str, int]] = {}

    def watch() -> None:
        began = time.monotonic()
        (ring.bed.cut if part in links else ring.bed.power_off)(part)
        while time.monotonic() < began + 4:
            for chain in set(hit) - set(decided):
                has_left = not ring.links_of(chain) & links
                if has_left and (state := ring.status(chain)["state"]) in ("running", "revoked"):
                    decided[chain] = state, round(1000 * (time.monotonic() - began))
            time.sleep(0.02)

    heard = heard_during(ring, watch)
    misses = {chain: sum(map(bool, causes)) for chain, causes in heard.items()}
    print(json.dumps({"scene": part, "decided_ms": {chain: decided.get(chain) for chain in hit},
                      "outage_ms": {chain: misses[chain] * period_ms for chain in hit},
                      "cycles_lost_by_others": {chain: misses[chain] for chain in SERVERS if chain not in hit},
                      "reserved_drops": sum(ring.bed.drops().values())}), flush=True)
    ring.bed.restore(part)
    ring.await_healthy()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in [("mbps", 250), ("period-ms", 20), ("stall-ms", 5), ("deadline-ms", 80), ("seconds", 200),
                          ("failures", 8)]:
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="hollowmere-bench-") as folder:
        plant = Path(folder, "plant.json")
        layout = running_ring.plant(1000 * options.stall_ms, options.mbps, 1000 * options.period_ms)
        plant.write_text(json.dumps(layout))
        with Bed(plant, BINARY) as bed:
            ring = RunningRing(bed, Path(folder))
            ring.up()
            ring.run_chains(1000 * options.deadline_ms, wcet_us=3000, readmit=True)
            for host in bed.named("host"):
                for program in ring.processes[host][1:]:  # in a plant, each would have a core of its own
                    os.sched_setscheduler(program.pid, os.SCHED_FIFO, os.sched_param(10))
            flood(ring, options.mbps, options.seconds)
            for number in range(options.failures):
                switch, near, far = ("sw-2", "r1", "r2") if "r1" in ring.links_of("a") else ("sw-4", "r4", "r3")
                if number % 4 < 2:
                    fail(ring, far, {far}, options.period_ms)
                else:
                    fail(ring, switch, {near, far}, options.period_ms)


if __name__ == "__main__":
    main()
