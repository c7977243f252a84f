#!/usr/bin/python3
"""Gives one core as many cameras as it is proven to hold, first frame by frame and then in batches.

`hollowmere` and its Python module must be found. Exits 1 if a result is wrong, or if batches hold no more.
"""
from __future__ import annotations

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Any, Callable, Iterator

import hollowmere
import network

PERIOD_US = 50_000
JITTER_US = 15_000  # what a desk's other work may add on each hop
DEADLINE_US = 200_000
WATCH_S = 10
CAMERAS = [f"cam-{number}" for number in range(1, 129)]


def command(*arguments: str, given: str = "", check: bool = True) -> Any:
    return json.loads(subprocess.run(["hollowmere", *arguments, "-o", "json"], input=given, text=True,
                                     stdout=subprocess.PIPE, check=check).stdout)


def measure() -> list[int]:
    """Twice the network's time for 1, 2, ... frames, since the hand-over and cold caches come on top of it.

    The host's interruptions are left to the node's profile."""
    model, rows = network.Network(), ["frames,time_us"]
    pictures = [network.draw("", instance)[0] for instance in range(network.MOST_FRAMES)]
    for frames in list(range(1, network.MOST_FRAMES + 1)) * 40:
        began = time.thread_time_ns()
        model.find_pits(pictures[:frames])
        rows.append(f"{frames},{(time.thread_time_ns() - began) // 1000}")
    times: list[int] = command("profile", "--run-times", "-", "--margin", "100", given="\n".join(rows))["wcet_us"]
    return times


def plant() -> dict[str, Any]:
    nodes: list[dict[str, Any]] = [{"id": "switch", "kind": "switch"},
                                   {"id": "edge", "kind": "edge", "lanes": 1, "jitter": "desk"}]
    nodes += [{"id": name, "kind": "device"} for name in ["plc", *CAMERAS]]
    return {"name": "batches", "cycle_us": PERIOD_US, "slot_us": 100, "jitter": {"desk": {"table": [[JITTER_US, 0]]}},
            "nodes": nodes, "links": [{"id": f"to-{node['id']}", "a": "switch", "b": node["id"], "mbps": 10_000,
                                       "jitter": "desk"} for node in nodes[1:]]}


def admit(wcet_us: int | list[int]) -> list[str]:
    """One camera after another, until the first is refused."""
    for count, camera in enumerate(CAMERAS):
        spec = {"id": camera, "attached": True, "source": camera, "sink": "plc", "deadline_us": DEADLINE_US,
                "bytes": network.PIXELS, "stages": [{"program": "find-pits", "wcet_us": wcet_us, "out_bytes": 1}]}
        if subprocess.run(["hollowmere", "apply", "-f", "-", "--no-wait"], input=json.dumps(spec), text=True,
                          capture_output=True).returncode != 0:
            return CAMERAS[:count]
    return CAMERAS


@contextlib.contextmanager
def serving(program: hollowmere.Program[Any], handle: Callable[[Any], object]) -> Iterator[None]:
    over = threading.Event()

    def serve() -> None:
        while not over.is_set():
            if item := program.next(0.02):
                handle(item)
        program.close()
    thread = threading.Thread(target=serve)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


@contextlib.contextmanager
def ahead_of_other_work(pid: int) -> Iterator[None]:
    """If the user may. On a desk this is the nearest thing to a core of its own."""
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(pid, os.SCHED_FIFO, os.sched_param(10))
    try:
        yield
    finally:
        os.sched_setscheduler(pid, os.SCHED_OTHER, os.sched_param(0))


def wait_for(condition: Callable[[], object], what: str) -> None:
    end = time.monotonic() + 60
    while not condition():
        if time.monotonic() > end:
            sys.exit(f"Gave up waiting for {what}.")
        time.sleep(0.1)


def watch(cameras: list[str]) -> Counter[str]:
    """What became of each period that began in the time watched, by this process's own clock."""
    heard: list[tuple[int, str]] = []

    def hear(result: hollowmere.Result) -> None:
        fate = (result.cause or "on time") + {None: "", 0: " in the camera", 1: " in the network"}[result.stage]
        if not result.cause and result.payload[0] != network.draw(result.chain, result.instance)[1]:
            fate = "WRONG"
        heard.append((result.release_us, fate))
    with contextlib.ExitStack() as programs:
        for camera in cameras:
            programs.enter_context(serving(hollowmere.sink("plc", camera), hear))
            programs.enter_context(serving(hollowmere.source(camera, camera),
                                           lambda turn: turn.send(network.draw(turn.chain, turn.instance)[0])))
        wait_for(lambda: command("status", check=False)["chains"]["running"] == len(cameras), "the chains to run")
        began_us = hollowmere.now_us()
        time.sleep(WATCH_S + 2 * DEADLINE_US / 1e6)
    fates = Counter(fate for release_us, fate in heard if 0 <= release_us - began_us < WATCH_S * 1_000_000)
    return fates + Counter(unheard=len(cameras) * WATCH_S * 1_000_000 // PERIOD_US - fates.total())


def trial(title: str, wcet_us: int | list[int]) -> tuple[int, Counter[str]]:
    with tempfile.TemporaryDirectory(prefix="hollowmere-demo-") as folder, contextlib.ExitStack() as cleanup:
        os.environ["HOLLOWMERE_DIR"] = f"{folder}/cluster"
        Path(folder, "plant.json").write_text(json.dumps(plant()))
        command("up", f"{folder}/plant.json", "--dir", os.environ["HOLLOWMERE_DIR"], "--controllers", "1")
        cleanup.callback(command, "down")
        script = Path(__file__).with_name("model.py")
        model = cleanup.enter_context(subprocess.Popen([sys.executable, "-B", script, "edge"]))
        cleanup.callback(model.kill)
        os.sched_setaffinity(model.pid, {max(os.sched_getaffinity(0))})
        wait_for(lambda: command("status", check=False)["programs"], "the network to load")
        cameras = admit(wcet_us)
        with ahead_of_other_work(model.pid), ahead_of_other_work(0):
            fates = watch(cameras)
    misses = {fate: count for fate, count in fates.items() if fate != "on time"}
    print(f"{title}: {len(cameras)} cameras, with {fates['on time']} of {fates.total()} results right and on time"
          f"{f'; the rest: {misses}' if misses else ''}.", flush=True)
    return len(cameras), fates


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    times = measure()
    print(f"\nOne core runs a network of {network.PIXELS ** 2 / 1e6:.0f} million weights for cameras at "
          f"{1_000_000 // PERIOD_US} frames a second. Its wcet_us is {times}.", flush=True)
    single, single_fates = trial("Frame by frame", times[0])
    batched, batched_fates = trial("In batches    ", times)
    print(f"Batches hold {batched / max(1, single):.2f} times as many cameras on the same core.")
    return 0 if batched > single and not (single_fates + batched_fates)["WRONG"] else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit(130)
