"""The trials that are the same on one machine and on several. Each prints its rows, and says whether it held."""
from __future__ import annotations

import time
from typing import Callable

import hall
from hall import Json
from rig import Rig, Window, remark, report

STOPPED_LINE = hall.MAIN[0]
STOPPED_NODE = STOPPED_LINE.edges[0]
STOPPED_S = 3
PROTECTED = [f"protected-{i}" for i in range(6)]


def main_chains(deadline_us: int) -> list[Json]:
    return [spec for line in hall.MAIN for spec in line.chains(deadline_us)]


def fit_profiles(rig: Rig, seconds: float) -> Json:
    """Runs the chains on a guess, and gives the plant the profiles of what the agents measured meanwhile."""
    remark("measuring the delays")
    specs = main_chains(100_000)
    plant = rig.cli("plant")
    rig.run(specs)
    with Window() as window:
        time.sleep(seconds)
    fitted: Json = {}
    for kind, name in (("links", "real-link"), ("nodes", "real-node")):
        found = rig.cli("profile", "--measured", kind, "--pool", "--only", name, "--name", name)
        table = found["jitter"][name]["table"]
        # No number of samples rules out a longer delay, so the limit is a claim, which the run then tests.
        fitted[name] = {"table": [*table, [2 * table[-1][0], 0]]}
        marks = [next(us for us, tail in fitted[name]["table"] if tail <= share) for share in (0.5, 0.01, 1e-3, 1e-4)]
        print(f"Profile {name}: {found['samples']} samples; p50, p99, p99.9, p99.99 at most {marks} us; longest "
              f"{table[-1][0]} us, and twice that is taken as its limit ({window.host})", flush=True)
    rig.retire(specs)
    wait = time.monotonic() + 10
    plant["jitter"].update(fitted)
    while rig.cli("plant", "-f", "-", given=plant, allow=(0, 3)).get("reason") and time.monotonic() < wait:
        time.sleep(0.3)  # the retired grants are still draining
    return fitted


def long_run(rig: Rig, seconds: float) -> bool:
    """The 40 chains; beside them, one chain on each short line at the least deadline that its profiles allow."""
    deadline_us = rig.least_deadline(main_chains, hall.TARGET_US, 2_000)
    specs = main_chains(deadline_us)
    tight = []
    for line in (hall.PROVEN, *hall.BOUNDED):
        least_us = rig.least_deadline(lambda us: [line.chain(line.name, 0, us)], 1_000, 125)
        tight.append(line.chain(line.name, 0, least_us))
    rig.run(specs)
    rig.run(tight, wait=False)  # the tightest may never get a result through
    time.sleep(2)
    remark(f"running {len(specs)} chains at {deadline_us} us for {seconds:.0f} s")
    with Window() as window:
        time.sleep(seconds)
    rig.retire(specs + tight)
    held = report(f"{len(specs)} chains of {hall.FRAME_BYTES} bytes at 100 Hz ({window.host})",
                  [rig.heard(spec["id"], window) for spec in specs], deadline_us)
    deadlines = [deadline_us] if held else []
    for spec, bound_us in zip(tight, (None, *hall.BOUNDS_US)):
        claim = "the measured profiles" if bound_us is None else f"a claim of at most {bound_us} us a hop"
        if report(f"The least deadline under {claim}", [rig.heard(spec["id"], window)], spec["deadline_us"]):
            deadlines.append(spec["deadline_us"])
    print(f"The least deadline that held over six links: {min(deadlines, default='none')} us; the floor, with no "
          f"jitter at all: {tight[1]['deadline_us']} us", flush=True)
    return held and min(deadlines) <= hall.TARGET_US


def chains_on(rig: Rig, node: str, specs: list[Json]) -> list[Json]:
    statuses = [rig.cli("get", spec["id"]) for spec in specs]
    return [status for status in statuses if any(hop.get("node") == node for hop in status["grants"][0]["hops"])]


def drain(rig: Rig) -> bool:
    line = hall.MAIN[1]
    deadline_us = rig.least_deadline(line.chains, hall.TARGET_US, 2_000)
    specs = line.chains(deadline_us)
    rig.run(specs)
    node = max(line.edges, key=lambda edge: len(chains_on(rig, edge, specs)))
    moved = chains_on(rig, node, specs)
    with Window() as window:
        time.sleep(0.3)
        rig.cli("drain", node, "--timeout", "30s")
        time.sleep(1)
    rig.retire(specs)
    rig.cli("uncordon", node)
    heard = [rig.heard(spec["id"], window) for spec in specs]
    lost = sum(each.periods - len(each.latencies_us) for each in heard)
    report(f"A drain that moved {len(moved)} chains ({window.host})", heard, deadline_us)
    print(f"    results lost: {lost}", flush=True)
    return lost == 0


def stopped_node(rig: Rig, stop: Callable[[], None]) -> bool:
    """`stop` returns when STOPPED_NODE has been stopped for STOPPED_S, and runs again."""
    def specs_at(deadline_us: int) -> list[Json]:
        return [STOPPED_LINE.chain(name, i, deadline_us, protection="edge") for i, name in enumerate(PROTECTED)]
    specs = specs_at(rig.least_deadline(specs_at, hall.TARGET_US, 2_000))
    rig.run(specs)
    hit = chains_on(rig, STOPPED_NODE, specs)
    with Window() as window:
        time.sleep(0.3)
        stop()
    rig.retire(specs)
    heard = [rig.heard(status["id"], window) for status in hit]
    gaps = [(each.longest_gap * hall.PERIOD_US, status["gap_us"]) for each, status in zip(heard, hit)]
    held = bool(hit) and all(gap <= promised for gap, promised in gaps) and not any(each.disordered for each in heard)
    print(f"A stopped node under {len(hit)} protected chains ({window.host}): {'HELD' if held else 'MISSED'} at "
          f"{specs[0]['deadline_us']} us\n    each one's longest gap and gap_us: {gaps}", flush=True)
    return held
