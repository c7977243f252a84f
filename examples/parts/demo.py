#!/usr/bin/python3
"""Inspects single parts across ordinary switches, and checks each tag at the reject gate, also when a server dies.

`hollowmere` and its Python module must be found. Exits 1 if a promise was not kept.
"""
from __future__ import annotations

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any, Callable

import conveyor

HERE = Path(__file__).parent


def hollowmere(*arguments: str | Path) -> Any:
    done = subprocess.run(["hollowmere", *arguments, "-o", "json"], stdout=subprocess.PIPE, check=True)
    return json.loads(done.stdout)


def wait_for(condition: Callable[[], object], what: str) -> None:
    end = time.monotonic() + 60
    while not condition():
        if time.monotonic() > end:
            sys.exit(f"Gave up waiting for {what}.")
        time.sleep(0.1)


def play(folder: Path, cleanup: contextlib.ExitStack) -> list[tuple[bool, str]]:
    def heard() -> list[tuple[int, str, int]]:
        rows = re.findall(r"part (\d+): (\w+) after (\d+) ms", (folder / "gate.txt").read_text())
        return [(int(serial), verdict, int(ms)) for serial, verdict, ms in rows]

    def scene(words: str, act: Callable[[str], object]) -> list[tuple[int, str, int]]:
        """Does something to the server that has the chain. Gives the gate's words from the one before that on."""
        wait_for(lambda: len(hollowmere("get", "weld-check")["grants"]) == 1, "the chain to settle")
        server = next(hop["node"] for hop in hollowmere("get", "weld-check")["grants"][0]["hops"] if "node" in hop)
        first = max(len(heard()) - 1, 0)
        print(words.format(server))
        act(server)
        wait_for(lambda: len(heard()) >= first + 15, "parts at the gate")
        print(f"  The gate heard: {dict(Counter(verdict for _, verdict, _ in heard()[first + 1:]))}")
        return heard()[first:]

    def kill(server: str) -> None:
        agents = json.loads((folder / "cluster.json").read_text())["agents"]
        os.kill(next(agent["pid"] for agent in agents if server in agent["nodes"]), signal.SIGKILL)

    os.environ["HOLLOWMERE_DIR"] = str(folder)
    hollowmere("up", HERE / "plant.yaml")
    cleanup.callback(hollowmere, "down")
    has_started = subprocess.run([HERE / "start.sh"]).returncode == 0
    programs = (folder / "programs.pids").read_text().split()
    cleanup.callback(lambda: subprocess.run(["kill", *programs]))
    if not has_started:
        sys.exit((folder / "programs.log").read_text())
    hollowmere("apply", "-f", HERE / "chain.yaml", "--timeout", "60s")
    steady = scene("A photo-eye fires the camera, and {} inspects each part by its own recipe.", lambda _: None)
    drained = scene("Draining {}.", lambda server: (hollowmere("drain", server), hollowmere("uncordon", server)))
    killed = scene("Killing {}, which hosts the camera and the gate.", kill)

    words = heard()
    serials = [serial for serial, _, _ in words]
    verdicts = [(serial, verdict) for serial, verdict, _ in words if verdict in ("passed", "rejected")]
    pushed = [int(serial) for serial in re.findall(r"part (\d+)", (folder / "camera.txt").read_text())]
    unseen = killed[-1][0] - killed[0][0] + 1 - len(killed)
    return [
        (all((verdict == "rejected") == conveyor.part(serial).is_bad() for serial, verdict in verdicts),
         f"Each of {len(verdicts)} verdicts is right for the part that its tag names"),
        (serials == sorted(set(serials)), "The gate heard of the parts in order, and of none twice"),
        (all((serial, verdict) in verdicts for serial, verdict, _ in steady),
         f"Each verdict came within the deadline of its trigger, the slowest in {max(ms for *_, ms in steady)} ms"),
        ({serial for serial in pushed if drained[0][0] <= serial <= drained[-1][0]} <= dict(verdicts).keys(),
         "Each part that was pushed during the drain has its verdict"),
        (unseen * conveyor.MEAN_GAP_US <= 2_000_000,
         f"{unseen} parts passed unseen with the dead server; 2 s are allowed")]


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="hollowmere-demo-") as folder, contextlib.ExitStack() as cleanup:
        verdicts = play(Path(folder) / "cluster", cleanup)
    print()
    for kept, words in verdicts:
        print(f"  {'kept  ' if kept else 'BROKEN'}  {words}")
    return 0 if all(kept for kept, _ in verdicts) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit(130)
