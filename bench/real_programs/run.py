#!/usr/bin/env python3
"""Measures attached chains by the wall clock on this machine, in about 13 minutes. Exits 1 if a target is missed.

It needs cc, and the build's targets hollowmere and real_programs_handover. spread.py does the same on several machines.
"""
from __future__ import annotations

import argparse
import contextlib
import itertools
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Callable, Iterator

import hall
import neighbour
import trials
from hall import Json
from rig import BINARY, REAL_TIME, ROOT, Rig, Window, at_priority, remark, spread

PARTS = ("handover", "chains", "faults", "neighbour")


def hand_over(rig: Rig, rounds: int) -> bool:
    stages = {"C": [str(rig.probe), "echo", "0", "edge", "echo"],
              "Python": [sys.executable, "-B", str(Path(__file__).with_name("echo.py"))]}
    held = True
    agent = [*at_priority(20), str(Path(BINARY).with_name("real_programs_handover"))]
    # The target is judged with no pinning. On one core nothing has to wake a second, which leaves the software's share.
    one_core = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
    for pinned, language, size in itertools.product((False, True), stages, (60_000, 4_000_000)):
        pinning = one_core if pinned else []
        with Window() as window:
            times = json.loads(subprocess.check_output([*pinning, *agent, str(size), str(rounds), *stages[language]],
                                                       env={**os.environ, "PYTHONPATH": str(ROOT / "sdk")}))
        print(f"Hand-over, {language}, {size} bytes{', both on one core' if pinned else ''}: {spread(times)} "
              f"({window.host})", flush=True)
        held &= pinned or statistics.median(times) <= 150
    return held


@contextlib.contextmanager
def cluster(folder: Path, plant: Json, lines: list[hall.Line]) -> Iterator[Rig]:
    with Rig(folder, ["--dir", str(folder)]) as rig:
        folder.with_suffix(".json").write_text(json.dumps(plant))
        remark(f"{rig.cli('up', folder.with_suffix('.json'))['agents']} agents are up")
        try:
            edges = [edge for line in lines for edge in line.edges]
            rig.start_stages(edges)
            rig.await_stages(edges)
            yield rig
        finally:
            rig.cli("down")


def stop_node(rig: Rig) -> None:
    agents = json.loads((rig.folder / "cluster.json").read_text())["agents"]
    pid = next(agent["pid"] for agent in agents if agent["nodes"] == [trials.STOPPED_NODE])
    os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(trials.STOPPED_S)
    finally:
        os.kill(pid, signal.SIGCONT)


def measure(options: argparse.Namespace, folder: Path) -> dict[str, bool]:
    held: dict[str, bool] = {}

    def attempt(name: str, trial: Callable[[], bool]) -> None:
        try:
            held[name] = trial()
        except (RuntimeError, TimeoutError) as error:
            print(f"{name} did not finish: {error}", flush=True)
            held[name] = False

    def beside_neighbour(profiles: Json) -> bool:
        plant = hall.plant([neighbour.LINE])
        plant["jitter"].update(profiles)
        with cluster(folder / "line", plant, [neighbour.LINE]) as rig:
            kept, deadline_us = neighbour.attached(rig, options.seconds / 20, options.spinners)
        with Rig(folder / "udp", []) as rig:
            neighbour.plain_udp(rig, options.seconds / 20, options.spinners, deadline_us)
        return kept

    if "handover" in options.parts:
        attempt("hand-over", lambda: hand_over(Rig(folder / "handover", []), 500 if options.short else 2_000))
    if set(options.parts) == {"handover"}:
        return held
    works = folder / "works"
    subprocess.run([BINARY, "generate", works, "--seconds", "0", "--edge-nodes", str(options.edge_nodes)], check=True,
                   stdout=sys.stderr)
    plant = hall.plant(hall.LINES, json.loads((works / "plant.json").read_text()))
    with cluster(folder / "cluster", plant, hall.LINES) as rig:
        results = rig.cli("apply", "-f", works / "scenario.jsonl", allow=(0, 3))["results"]
        print(f"Beside {sum(each.get('state') == 'running' for each in results)} simulated chains, all with frames")
        profiles = trials.fit_profiles(rig, 4 if options.short else 30)
        if "chains" in options.parts:
            attempt("chains", lambda: trials.long_run(rig, options.seconds))
        if "faults" in options.parts:
            attempt("drain", lambda: trials.drain(rig))
            attempt("stopped node", lambda: trials.stopped_node(rig, lambda: stop_node(rig)))
    if "neighbour" in options.parts:
        attempt("neighbour", lambda: beside_neighbour(profiles))
    return held


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--short", action="store_true", help="under two minutes, beside a small works")
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS)
    parser.add_argument("--seconds", type=float, help="of the 40 chains [600]; each neighbour gets a twentieth")
    parser.add_argument("--edge-nodes", type=int, help="of the simulated works [400]")
    parser.add_argument("--spinners", type=int, default=os.cpu_count(), help="[one for each core]")
    parser.add_argument("--keep", type=Path, help="a new folder, in which the logs stay")
    options = parser.parse_args()
    options.seconds = options.seconds or (30 if options.short else 600)
    options.edge_nodes = options.edge_nodes or (16 if options.short else 400)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    print(f"Real-time priorities are {'used' if REAL_TIME else 'not allowed to this user'}.", flush=True)
    with tempfile.TemporaryDirectory(prefix="hollowmere-bench-") as folder:
        held = measure(options, (options.keep or Path(folder)).absolute())
    print("; ".join(f"{name} {'HELD' if kept else 'MISSED'}" for name, kept in held.items()))
    return 0 if all(held.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
