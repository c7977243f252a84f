#!/usr/bin/env python3
"""Measures real frames on Linux bridges with finite queues. Run it as root. It takes about two and a half minutes.

flood     Three chains cross a ring, beside 150% of foreign traffic on its trunk and on their server's port.
failures  The same ring is cut, and its switches are switched off, one at a time.
picture   5 MB cross three gigabit links to a job of 5 ms, and the result is due within 60 ms.

It prints a line of JSON for each scene, and a summary last. tests/networks/running_ring.py has the ring.
"""
# mypy: disable-error-code="no-untyped-call"
from __future__ import annotations

import argparse
import contextlib
import json
import os
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any, Callable, Iterator

sys.path.insert(0, str(Path(__file__).parents[1] / "tests/networks"))
import running_ring  # noqa: E402
from bed import Bed  # noqa: E402
from harness import BINARY, wait_for  # noqa: E402
from rings import edge, ring as ring_of  # noqa: E402
from running_ring import SERVERS, RunningRing  # noqa: E402

Json = dict[str, Any]
WATCHED_S = 2.5  # after each failure

# The source, the stage or the sink of the picture. They check only its two ends, and the stage takes 4.5 ms.
PICTURE_PROGRAM = """
import json, sys
sys.path.insert(0, sys.argv[1])
import hollowmere
role = sys.argv[2]
for item in getattr(hollowmere, role)(*sys.argv[3:]):
    name, began_us = item.instance.to_bytes(8, "little"), hollowmere.now_us()
    if role == "source":
        item.output[:8] = item.output[-8:] = name
        item.done(len(item.output))
    elif role == "stage":
        while hollowmere.now_us() < began_us + 4500:
            pass
        item.send(bytes(item.input[:8]) + bytes(item.input[-8:]))
    else:
        print(json.dumps({"cause": item.cause, "skipped": item.skipped, "late_us": began_us - item.deadline_us,
                          "intact": bool(item.cause) or bytes(item.payload) == 2 * name}), flush=True)
"""


@contextlib.contextmanager
def cluster_on(plant: Json, shares_cores: bool) -> Iterator[RunningRing]:
    with tempfile.TemporaryDirectory(prefix="hollowmere-bench-") as folder:
        Path(folder, "plant.json").write_text(json.dumps(plant))
        with Bed(Path(folder, "plant.json"), BINARY) as bed:
            if not shares_cores:
                bed.give_switches_a_core()
            ring = RunningRing(bed, Path(folder))
            ring.up()
            yield ring


def hasten_programs(ring: RunningRing) -> None:
    """In a plant, each would have a core of its own."""
    for host in ring.bed.named("host"):
        for program in ring.processes[host][1:]:
            os.sched_setscheduler(program.pid, os.SCHED_FIFO, os.sched_param(10))


def word_for(line: Json) -> str:
    return str(line["cause"] or ("corrupt" if not line["intact"] else "late" if line["late_us"] > 0 else "on_time"))


def heard_during(ring: RunningRing, chains: list[str], action: Callable[[], object]) -> dict[str, Counter[str]]:
    """What each chain's sink heard of its periods."""
    before = {chain: len(ring.heard(chain)) for chain in chains}
    action()
    return {chain: Counter(word for line in ring.heard(chain)[first:]
                           for word in ["late"] * line["skipped"] + [word_for(line)])
            for chain, first in before.items()}


def on_time(heard: Counter[str]) -> str:
    return f"{heard['on_time']} of {heard.total()} on time ({heard['on_time'] / max(heard.total(), 1):.3%})"


def report(scene: Json) -> Json:
    print(json.dumps(scene), flush=True)
    return scene


def flood(ring: RunningRing, options: argparse.Namespace) -> str:
    heard = heard_during(ring, list(SERVERS), lambda: [each.wait() for each in [
        ring.bed.flood(switch, "edge-1", 1.5 * options.mbps, options.seconds) for switch in ("sw-1", "sw-3")]])
    scene = report({"scene": "flood", "heard": heard, "reserved_drops": sum(ring.bed.drops().values()),
                    "ordinary_drops": sum(ring.bed.drops("ordinary").values()),
                    "reserved_packets_at_the_flooded_server": ring.bed.queues()["sw-3", "to-edge-1"]["packets"]})
    return f"flood: {on_time(sum(heard.values(), Counter()))}, {scene['reserved_drops']} reserved packets dropped"


def fail(ring: RunningRing, part: str, links: set[str], period_ms: int) -> Json:
    hit = [chain for chain in SERVERS if ring.links_of(chain) & links]
    decided: Json = dict.fromkeys(hit)

    def watch() -> None:
        began = time.monotonic()
        (ring.bed.cut if part in links else ring.bed.power_off)(part)
        while time.monotonic() < began + WATCHED_S:
            for chain in hit:
                if not decided[chain] and not ring.links_of(chain) & links and (
                        state := ring.status(chain)["state"]) in ("running", "revoked"):
                    decided[chain] = {"state": state, "ms": round(1000 * (time.monotonic() - began))}
            time.sleep(0.02)

    misses = {chain: heard.total() - heard["on_time"]
              for chain, heard in heard_during(ring, list(SERVERS), watch).items()}
    ring.bed.restore(part)
    ring.await_healthy()
    wait_for(lambda: all(ring.status(chain)["state"] == "running" for chain in SERVERS), "all chains to run")
    ring.await_results(SERVERS)
    return report({"scene": "cut" if part in links else "dead switch", "part": part, "decided": decided,
                   "outage_ms": {chain: misses[chain] * period_ms for chain in hit},
                   "cycles_lost_by_others": sum(misses[chain] for chain in SERVERS if chain not in hit)})


def failures(ring: RunningRing, options: argparse.Namespace) -> str:
    scenes = []
    for number in range(options.failures):
        switch, near, far = ("sw-2", "r1", "r2") if "r1" in ring.links_of("a") else ("sw-4", "r4", "r3")
        part, links = (far, {far}) if number % 4 < 2 else (switch, {near, far})
        scenes.append(fail(ring, part, links, options.period_ms))
    lines = []
    for kind in ("cut", "dead switch"):
        own = [scene for scene in scenes if scene["scene"] == kind]
        decided = [chain for scene in own for chain in scene["decided"].values()]
        slowest = {state: max((chain["ms"] for chain in decided if chain and chain["state"] == state), default=None)
                   for state in ("running", "revoked")}
        lines.append(f"{kind}: {len(own)} times, slowest ms until {slowest}, {decided.count(None)} undecided, "
                     f"{sum(scene['cycles_lost_by_others'] for scene in own)} cycles lost by other chains")
    return "\n".join(lines)


def picture(options: argparse.Namespace) -> str:
    ends = [({"id": "cam", "kind": "device", "stall": "camera"}, 1), (edge(1, jitter="server"), 2),
            ({"id": "plc", "kind": "device"}, 2)]
    plant = ring_of(3, ends, 1000, slot_us=125, clock_error_us=200, mtu=options.mtu,
                    jitter={"camera": {"table": [[5000, 0]]}, "server": {"table": [[2000, 0]]}})
    for link in plant["links"]:
        link.update(reservable=1, other_bytes=25_000)
    chain = {"id": "picture", "source": "cam", "sink": "plc", "attached": True, "bytes": 5_000_000,
             "deadline_us": 1000 * options.picture_ms,
             "stages": [{"program": "ends", "wcet_us": 5000, "out_bytes": 16}]}
    with cluster_on(plant, options.share_cores) as ring, open(ring.folder / "picture.jsonl", "w") as log:
        for role, node, name in [("source", "cam", "picture"), ("stage", "edge-1", "ends"), ("sink", "plc", "picture")]:
            ring.start(node, sys.executable, "-B", "-c", PICTURE_PROGRAM, Path(__file__).parents[1] / "sdk", role, node,
                       name, stdout=log)
        wait_for(lambda: len(ring.get("/v1/cluster")["programs"]) == 3, "the programs to attach")
        hasten_programs(ring)
        ring.cli("apply", "-f", "-", given=json.dumps(chain))
        ring.await_results(["picture"])
        heard = heard_during(ring, ["picture"], lambda: time.sleep(options.seconds / 2))["picture"]
        drops = sum(ring.bed.drops().values())
    report({"scene": "picture", "heard": heard, "reserved_drops": drops})
    return f"picture within {options.picture_ms} ms: {on_time(heard)}, {drops} reserved packets dropped"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenes", nargs="*", default=["flood", "failures", "picture"])
    parser.add_argument("--share-cores", action="store_true", help="leave the bridges' work on the senders' cores")
    for name, default in [("mbps", 250), ("period-ms", 20), ("stall-ms", 5), ("deadline-ms", 80), ("seconds", 60),
                          ("failures", 8), ("picture-ms", 60), ("mtu", 9000)]:
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    summary = []
    if on_ring := [scene for scene in (flood, failures) if scene.__name__ in options.scenes]:
        plant = running_ring.plant(1000 * options.stall_ms, options.mbps, 1000 * options.period_ms)
        with cluster_on(plant, options.share_cores) as ring:
            ring.run_chains(1000 * options.deadline_ms, wcet_us=3000, readmit=True)
            hasten_programs(ring)
            summary += [scene(ring, options) for scene in on_ring]
    if "picture" in options.scenes:
        summary.append(picture(options))
    print(*summary, sep="\n")


if __name__ == "__main__":
    main()
