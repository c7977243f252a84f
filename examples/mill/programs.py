#!/usr/bin/env python3
"""The mill's programs: `programs.py camera top-1`, or with no argument all of them, each as a process of its own."""
from __future__ import annotations

import json
import random
import signal
import subprocess
import sys

import hollowmere

CHAIN = "strip"
CAMERAS = [f"{side}-{number}" for side in ("top", "low") for number in range(1, 5)]
GPUS = ["gpu-a", "gpu-b"]


def camera(node: str) -> None:
    """Now and then a picture has a few black pixels."""
    for turn in hollowmere.source(node, CHAIN):
        spots = random.Random(f"{node} {turn.instance}").choice([0] * 19 + [5])
        turn.send(bytes(spots).ljust(len(turn.output), b"\xb4"))


def gauge(node: str) -> None:
    for turn in hollowmere.source(node, CHAIN):
        turn.send(b"%d" % random.Random(turn.instance).randint(1248, 1252))


def surface(node: str) -> None:
    """A real model would take the whole batch in one call."""
    for batch in hollowmere.stage(node, "surface").batches():
        for turn in batch:
            turn.send(b"%d" % bytes(turn.input).count(0))


def fuse(node: str) -> None:
    for turn in hollowmere.stage(node, "fuse"):
        numbers = {name: int(bytes(data)) for name, data in turn.inputs.items()}
        width_mm = numbers.pop("gauge", None)
        spots = {name: count for name, count in numbers.items() if count > 0}
        turn.send(json.dumps({"width_mm": width_mm, "spots": spots, "missing": turn.missing}).encode())


def sink(node: str) -> None:
    for result in hollowmere.sink(node, CHAIN):
        # One write for each line, since the sinks share their output.
        sys.stdout.write(f"{node} {result.instance} {result.cause or bytes(result.payload).decode()}\n")
        sys.stdout.flush()


PLACES = {camera: CAMERAS, gauge: ["gauge"], surface: GPUS, fuse: GPUS, sink: ["plc", "hmi", "historian"]}


def run_all() -> None:
    children = [subprocess.Popen([sys.executable, __file__, program.__name__, node])
                for program, nodes in PLACES.items() for node in nodes]
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT, signal.SIGTERM])
    signal.sigwait([signal.SIGINT, signal.SIGTERM])
    for child in children:
        child.terminate()
        child.wait()


if __name__ == "__main__":
    if len(sys.argv) == 1:
        run_all()
    else:
        {program.__name__: program for program in PLACES}[sys.argv[1]](sys.argv[2])
