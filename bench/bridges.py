#!/usr/bin/env python3
"""Measures real frames on Linux bridges with finite queues. Run it as root. It takes about three minutes.

flood     Three chains cross a ring, beside 150% of foreign traffic on its trunk and on their server's port.
failures  The same ring is cut, and its switches are switched off, one at a time.
classes   A control loop of 10 ms joins them in the small class, beside the same flood.
picture   5 MB cross three gigabit links to a job of 5 ms, and the result is due within 60 ms.

The switches are software, so they stand still whenever a hypervisor takes their core away, and then overflow. A probe
on each core records such stalls. Each count is also given for the *calm* periods alone: those in which, from release to
deadline, no core stood still for 1 ms in all.

It prints a line of JSON for each scene, and a summary last. tests/networks/running_ring.py has the ring.
"""
# mypy: disable-error-code="no-untyped-call"
from __future__ import annotations

import argparse
import bisect
import contextlib
import functools
import json
import os
import sys
import tempfile
import time
import traceback
from collections import Counter
from pathlib import Path
from typing import Any, Callable, Iterable, Iterator

sys.path.insert(0, str(Path(__file__).parents[1] / "tests/networks"))
import running_ring  # noqa: E402
from bed import Bed  # noqa: E402
from harness import BINARY, wait_for  # noqa: E402
from rings import SMALL_CLASS, edge, ring as ring_of  # noqa: E402
from running_ring import SERVERS, RunningRing  # noqa: E402

Json = dict[str, Any]
WATCHED_S = 2.5  # after each failure
CALM_BELOW_US = 1000
LOOP_US = 10_000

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
                          "deadline_us": item.deadline_us,
                          "intact": bool(item.cause) or bytes(item.payload) == 2 * name}), flush=True)
"""


@contextlib.contextmanager
def cluster_on(plant: Json, shares_cores: bool) -> Iterator[RunningRing]:
    with tempfile.TemporaryDirectory(prefix="hollowmere-bench-") as folder:
        Path(folder, "plant.json").write_text(json.dumps(plant))
        with Bed(Path(folder, "plant.json"), BINARY) as bed:
            if not shares_cores:
                bed.give_switches_own_cores()
            bed.log_stalls(Path(folder, "stalls"))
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


def forwarding_seconds(bed: Bed) -> list[float]:
    """The time that each of its cores has spent in soft interrupts. A core that is full of those delays all classes."""
    rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    return [int(rows[f"cpu{core}"][7]) / os.sysconf("SC_CLK_TCK") for core in bed.cores]


class Heard:
    """What some chains' sinks have heard while an action lasted, and how their machine has stalled meanwhile."""

    def __init__(self, ring: RunningRing, chains: list[str], deadline_ms: int, action: Callable[[], object]):
        before, began_us = {chain: len(ring.heard(chain)) for chain in chains}, time.monotonic() * 1e6
        forwarding_s = forwarding_seconds(ring.bed)
        action()
        self.switch_load = max(after - first for first, after in zip(forwarding_s, forwarding_seconds(ring.bed))) / (
            time.monotonic() - began_us / 1e6)
        self.lines = {chain: ring.heard(chain)[first:] for chain, first in before.items()}
        self.life_us = 1000 * deadline_ms
        logged = (map(int, line.split()) for line in (ring.folder / "stalls").read_text().split("\n")[:-1])
        self.stalls = sorted((end, start, core) for core, start, end in logged if end > began_us - self.life_us)
        self.longest_stall_us = max((end - start for end, start, _ in self.stalls), default=0)

    def is_calm(self, deadline_us: int) -> bool:
        release_us, stalled_us = deadline_us - self.life_us, Counter[int]()
        first, last = (bisect.bisect(self.stalls, (us,)) for us in (release_us, deadline_us + self.longest_stall_us))
        for end, start, core in self.stalls[first:last]:
            stalled_us[core] += end - start if start < deadline_us else 0
        return max(stalled_us.values(), default=0) < CALM_BELOW_US

    def words(self, chains: Iterable[str], only_calm: bool = False) -> Counter[str]:
        return Counter(word for chain in chains for line in self.lines[chain]
                       if not only_calm or self.is_calm(line["deadline_us"])
                       for word in ["late"] * line["skipped"] + [word_for(line)])

    def misses(self, chains: Iterable[str], only_calm: bool = False) -> int:
        words = self.words(chains, only_calm)
        return words.total() - words["on_time"]

    def summary(self) -> str:
        every, calm = self.words(self.lines), self.words(self.lines, only_calm=True)
        return (f"{every['on_time']} of {every.total()} on time ({every['on_time'] / max(every.total(), 1):.3%}); "
                f"calm periods: {calm['on_time']} of {calm.total()} on time, {calm['lost']} lost; "
                f"longest stall of a core {self.longest_stall_us / 1000:.1f} ms; "
                f"forwarding took {self.switch_load:.0%} of the busiest core")


def report(scene: Json) -> Json:
    print(json.dumps(scene), flush=True)
    return scene


def flood(ring: RunningRing, options: argparse.Namespace) -> str:
    heard = Heard(ring, list(SERVERS), options.deadline_ms, lambda: [each.wait() for each in [
        ring.bed.flood(switch, "edge-1", 1.5 * options.mbps, options.seconds) for switch in ("sw-1", "sw-3")]])
    drops = ring.bed.drops()
    report({"scene": "flood", "heard": heard.words(SERVERS), "reserved_drops": list(drops.items()),
            "ordinary_drops": sum(ring.bed.drops("ordinary").values()),
            "reserved_packets_at_the_flooded_server": ring.bed.queues()["sw-3", "to-edge-1"]["packets"]})
    return f"flood: {sum(drops.values())} reserved packets dropped; {heard.summary()}"


def fail(ring: RunningRing, part: str, links: set[str], options: argparse.Namespace) -> Json:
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

    heard, others = Heard(ring, list(SERVERS), options.deadline_ms, watch), set(SERVERS) - set(hit)
    ring.bed.restore(part)
    ring.await_healthy()
    wait_for(lambda: all(ring.status(chain)["state"] == "running" for chain in SERVERS), "all chains to run")
    ring.await_results(SERVERS)
    return report({"scene": "cut" if part in links else "dead switch", "part": part, "decided": decided,
                   "outage_ms": {chain: heard.misses([chain]) * options.period_ms for chain in hit},
                   "cycles_lost_by_others": heard.misses(others), "in_calm_periods": heard.misses(others, True),
                   "longest_stall_us": heard.longest_stall_us})


def failures(ring: RunningRing, options: argparse.Namespace) -> str:
    scenes = []
    for number in range(options.failures):
        switch, near, far = ("sw-2", "r1", "r2") if "r1" in ring.links_of("a") else ("sw-4", "r4", "r3")
        part, links = (far, {far}) if number % 4 < 2 else (switch, {near, far})
        scenes.append(fail(ring, part, links, options))
    lines = []
    for kind in ("cut", "dead switch"):
        own = [scene for scene in scenes if scene["scene"] == kind]
        decided = [chain for scene in own for chain in scene["decided"].values()]
        slowest = {state: max((chain["ms"] for chain in decided if chain and chain["state"] == state), default=None)
                   for state in ("running", "revoked")}
        lines.append(f"{kind}: {len(own)} times, slowest ms until {slowest}, {decided.count(None)} undecided, "
                     f"{sum(scene['cycles_lost_by_others'] for scene in own)} cycles lost by other chains, "
                     f"{sum(scene['in_calm_periods'] for scene in own)} of those in calm periods")
    return "\n".join(lines)


def picture(options: argparse.Namespace) -> str:
    ends = [({"id": "cam", "kind": "device", "stall": "camera"}, 1), (edge(1, jitter="server"), 2),
            ({"id": "plc", "kind": "device"}, 2)]
    plant = ring_of(3, ends, 1000, slot_us=125, clock_error_us=200, mtu=options.mtu,
                    jitter={"camera": {"table": [[5000, 0]]}, "server": {"table": [[2000, 0]]}})
    for switch in plant["nodes"][:3]:
        switch["port_buffer_bytes"] = 512_000  # as in examples/passive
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
        ring.cli("apply", "-f", "-", "--no-wait", given=json.dumps(chain))
        ring.await_results(["picture"])
        heard = Heard(ring, ["picture"], options.picture_ms, lambda: time.sleep(options.seconds / 2))
        drops = ring.bed.drops()
    report({"scene": "picture", "heard": heard.words(["picture"]), "reserved_drops": list(drops.items())})
    return f"picture within {options.picture_ms} ms: {sum(drops.values())} reserved packets dropped; {heard.summary()}"


def classes(options: argparse.Namespace) -> str:
    plant = running_ring.plant(1000 * options.stall_ms, options.mbps, 1000 * options.period_ms) | SMALL_CLASS
    with cluster_on(plant, options.share_cores) as ring:
        ring.run_chains(1000 * options.deadline_ms, wcet_us=3000)
        ring.run_loop(LOOP_US, 1000 * options.loop_ms)
        hasten_programs(ring)
        floods = [ring.bed.flood(switch, "edge-1", 1.5 * options.mbps, options.seconds / 2)
                  for switch in ("sw-1", "sw-3")]
        before = {chain: len(ring.heard(chain)) for chain in SERVERS}
        loop = Heard(ring, ["loop"], options.loop_ms, lambda: [each.wait() for each in floods])
        pictures = Counter(word_for(line) for chain, first in before.items() for line in ring.heard(chain)[first:])
        drops = {kind: sum(ring.bed.drops(kind).values()) for kind in ("small", "reserved", "ordinary")}
        report({"scene": "classes", "loop": loop.words(["loop"]), "pictures": pictures, "drops": drops,
                "small_packets_at_the_flooded_server": ring.bed.queues("small")["sw-3", "to-edge-1"]["packets"]})
    return (f"classes: {drops['small']} small and {drops['reserved']} large packets dropped; {pictures['on_time']} of "
            f"{pictures.total()} pictures on time; the loop within {options.loop_ms} ms: {loop.summary()}")


def outcome(name: str, scene: Callable[[], str]) -> str:
    """On a machine that stalls for long a scene may never get going, which must not cost the others' figures."""
    try:
        return scene()
    except (AssertionError, RuntimeError, OSError) as error:
        traceback.print_exc()
        return f"{name}: FAILED, {' '.join(str(error).split())[:200]}"


def ring_scenes(options: argparse.Namespace) -> str:
    plant = running_ring.plant(1000 * options.stall_ms, options.mbps, 1000 * options.period_ms)
    with cluster_on(plant, options.share_cores) as ring:
        ring.run_chains(1000 * options.deadline_ms, wcet_us=3000, readmit=True)
        hasten_programs(ring)
        return "\n".join(outcome(scene.__name__, functools.partial(scene, ring, options))
                         for scene in (flood, failures) if scene.__name__ in options.scenes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenes", nargs="*", default=["flood", "failures", "classes", "picture"])
    parser.add_argument("--share-cores", action="store_true", help="leave the bridges' work on the senders' cores")
    for name, default in [("mbps", 100), ("period-ms", 50), ("stall-ms", 5), ("deadline-ms", 160), ("seconds", 60),
                          ("failures", 8), ("loop-ms", 25), ("picture-ms", 60), ("mtu", 9000)]:
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    summary = []
    if {"flood", "failures"} & set(options.scenes):
        summary.append(outcome("ring", lambda: ring_scenes(options)))
    if "classes" in options.scenes:
        summary.append(outcome("classes", lambda: classes(options)))
    if "picture" in options.scenes:
        summary.append(outcome("picture", lambda: picture(options)))
    print(*summary, sep="\n")


if __name__ == "__main__":
    main()
