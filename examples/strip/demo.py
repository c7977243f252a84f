#!/usr/bin/python3
"""Inspects steel strip through a real chain, and then drains a node, kills a stage and stops a node.

usage: demo.py PICTURE.png

`hollowmere`, its Python module and its C header must be found. Exits 1 if a promise was not kept.
"""
# mypy: disable-error-code="import"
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
from typing import Any, Callable, NamedTuple

import cv2
import numpy

import steel
from hollowmere import now_us

HERE = Path(__file__).parent
PERIOD_US = 20_000
SLOT_US = 250
EDGES = ("edge-1", "edge-2", "edge-3")
LINKS = {"camera": "line", "plc": "line", "line": "rack", **dict.fromkeys(EDGES, "rack")}


class Period(NamedTuple):
    instance: int
    latency_us: int
    cause: str
    boxes: list[list[int]]

    def redraw(self) -> tuple[steel.Picture, bool]:
        """Its picture with the boxes that arrived, and whether they match the defects that were drawn."""
        grey = steel.picture_in(bytearray(steel.HEIGHT * steel.WIDTH))
        middles = steel.draw(self.instance, grey)
        picture = cv2.cvtColor(grey, cv2.COLOR_GRAY2BGR)
        for x, y, width, height in self.boxes:
            cv2.rectangle(picture, (x - 6, y - 6), (x + width + 6, y + height + 6), (0, 0, 255), 3)
        found = [any(0 <= x - box[0] <= box[2] and 0 <= y - box[1] <= box[3] for box in self.boxes) for x, y in middles]
        return picture, all(found) and len(found) == len(self.boxes)


def hollowmere(*arguments: str, given: object = None, check: bool = True) -> Any:
    return json.loads(subprocess.run(["hollowmere", *arguments, "-o", "json"], input=json.dumps(given), text=True,
                                     stdout=subprocess.PIPE, check=check).stdout)


def wait_for(condition: Callable[[], object], what: str) -> None:
    end = time.monotonic() + 60
    while not condition():
        if time.monotonic() > end:
            sys.exit(f"Gave up waiting for {what}.")
        time.sleep(0.1)


def ticks() -> tuple[int, int]:
    """The processors' time in all, and what a hypervisor has stolen of it."""
    counts = [int(count) for count in Path("/proc/stat").read_text().split(maxsplit=9)[1:9]]
    return sum(counts), counts[7]


def measure_host() -> tuple[int, int]:
    """The jitter to allow on each hop, and the stage's wcet_us."""
    picture = steel.picture_in(bytearray(steel.HEIGHT * steel.WIDTH))
    late, took = [], []
    for instance in range(1_000):
        steel.draw(instance, picture)
        due = now_us() + 2_000
        time.sleep(0.002)
        woke = now_us()
        steel.find_defects(picture)
        late.append(woke - due)
        took.append(now_us() - woke)
    late, took = sorted(late), sorted(took[1:])
    # A hop is two wake-ups, the sender's and the receiver's, and three seconds do not show the worst of either.
    jitter_us, wcet_us = max(4 * late[-1], 4_000), min(2 * took[-1], PERIOD_US // 4)
    print(f"This host wakes {late[500]} us late at the median, and {late[-1]} us at worst: each hop is allowed "
          f"{jitter_us} us.")
    print(f"Finding the defects takes {took[500]} us, and {took[-1]} us at worst: wcet_us is {wcet_us}.")
    return jitter_us, wcet_us


def plant(jitter_us: int) -> dict[str, Any]:
    nodes: list[dict[str, Any]] = [{"id": edge, "kind": "edge", "lanes": 1, "jitter": "host"} for edge in EDGES]
    nodes += [{"id": name, "kind": "switch"} for name in ("line", "rack")]
    nodes += [{"id": name, "kind": "device"} for name in ("camera", "plc")]
    return {"name": "strip", "cycle_us": PERIOD_US, "slot_us": SLOT_US, "jitter": {"host": {"table": [[jitter_us, 0]]}},
            "nodes": nodes,
            "links": [{"id": f"{a}:{b}", "a": a, "b": b, "mbps": 1_000, "jitter": "host"} for a, b in LINKS.items()]}


def show(periods: list[Period], path: str) -> None:
    pictures = [period.redraw()[0] for period in periods if period.boxes][:6]
    cv2.imwrite(path, numpy.vstack([numpy.hstack(pictures[:3]), numpy.hstack(pictures[3:])]))
    if sys.stdout.isatty():
        small = cv2.resize(numpy.hstack(pictures[:2]), (78, 26), interpolation=cv2.INTER_AREA)[:, :, ::-1]
        for upper, lower in zip(small[::2], small[1::2]):
            cells = ("\033[38;2;{};{};{};48;2;{};{};{}m\u2580".format(*a, *b) for a, b in zip(upper, lower))
            print("  " + "".join(cells) + "\033[0m")
    print(f"Six pictures, with the boxes that reached the PLC, are in {path}.")


def gap_us(periods: list[Period]) -> int:
    marks = "".join("." if period.cause == "ok" else "x" for period in periods)
    return max(map(len, marks.split("."))) * PERIOD_US


class Demo:
    def __init__(self, folder: Path, cleanup: contextlib.ExitStack):
        self.folder, self.cleanup = folder, cleanup
        self.stages: dict[str, subprocess.Popen[bytes]] = {}
        self.verdicts: list[tuple[bool, str]] = []

    def start(self, *command: str | Path, **options: Any) -> subprocess.Popen[bytes]:
        child = self.cleanup.enter_context(subprocess.Popen(command, **options))
        self.cleanup.callback(child.kill)
        return child

    def start_stage(self, edge: str) -> None:
        self.stages[edge] = self.start(sys.executable, "-B", HERE / "inspection.py", edge)

    def set_up(self) -> None:
        jitter_us, wcet_us = measure_host()
        (self.folder / "plant.json").write_text(json.dumps(plant(jitter_us)))
        subprocess.run(["cc", "-O2", "-pthread", "-o", self.folder / "plc", HERE / "plc.c", "-lmodbus"], check=True)
        os.environ["HOLLOWMERE_DIR"] = str(self.folder / "cluster")
        page = hollowmere("up", str(self.folder / "plant.json"), "--dir", os.environ["HOLLOWMERE_DIR"])["live_page"]
        self.cleanup.callback(hollowmere, "down")
        with open(self.folder / "heard", "wb") as heard:
            self.start(self.folder / "plc", stdout=heard)
        self.start(sys.executable, "-B", HERE / "camera.py")
        for edge in EDGES:
            self.start_stage(edge)
        self.await_programs()
        # Six links and a stage, and time for a fallback to carry a frame that was kept.
        self.deadline_us = 9 * (jitter_us + 2 * SLOT_US) + wcet_us + 2 * PERIOD_US
        hollowmere("apply", "-f", "-", "--timeout", "60s", given={
            "id": "strip", "attached": True, "source": "camera", "sink": "plc", "protection": "edge",
            "deadline_us": self.deadline_us, "bytes": steel.HEIGHT * steel.WIDTH,
            "stages": [{"program": "find-defects", "wcet_us": wcet_us, "out_bytes": 8 * steel.MOST_DEFECTS}]})
        print(f"The chain runs: 50 pictures a second, with a deadline of {self.deadline_us} us. Watch it at {page}")

    @staticmethod
    def await_programs() -> None:
        wait_for(lambda: sum(each["processes"] for each in hollowmere("status", check=False)["programs"])
                 == len(EDGES) + 2, "the programs to attach")

    def heard(self) -> list[Period]:
        rows = [line.split() for line in (self.folder / "heard").read_text().split("\n")[1:-1]]
        return [Period(int(row[0]), int(row[1]), row[2], numpy.array(row[3:], int).reshape(-1, 4).tolist())
                for row in rows]

    def scene(self, words: str, act: Callable[[str], object]) -> tuple[list[Period], int]:
        """Does something to the node that runs the stage. Returns the periods since, and the gap that was promised."""
        def settled() -> bool:
            status = hollowmere("get", "strip")
            return status["state"] == "running" and len(status["grants"]) == 1 and bool(status.get("fallbacks"))
        wait_for(settled, "the chain to be protected")
        status, first = hollowmere("get", "strip"), len(self.heard())
        node = next(hop["node"] for hop in status["grants"][0]["hops"] if "node" in hop)
        print(words.format(node))
        act(node)
        time.sleep(2 + self.deadline_us / 1e6)
        periods = self.heard()[first:]
        print(f"  The PLC heard: {dict(Counter(period.cause for period in periods))}")
        return periods, status["gap_us"]

    def read_registers(self) -> None:
        port = (self.folder / "heard").read_text().split()[0]
        command = ["mbpoll", "-1", "-c", "4", "-p", port, "127.0.0.1"]
        answer = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        count, cause, defects, total = map(int, re.findall(r"^\[\d\]:\s*(\d+)", answer, re.M))
        print(f"$ {' '.join(command)}\n  period {count}: cause {cause}, {defects} defects, and {total} so far")
        counts = [len(period.boxes) for period in self.heard()[:count]]
        self.verdicts.append(((counts[-1], sum(counts)) == (defects, total), "A stock Modbus client reads the result"))

    def kill_stage(self, node: str) -> None:
        self.stages[node].kill()
        time.sleep(1)
        self.start_stage(node)

    def stop_node(self, node: str) -> None:
        agents = json.loads((self.folder / "cluster/cluster.json").read_text())["agents"]
        pid = next(agent["pid"] for agent in agents if node in agent["nodes"])
        os.kill(pid, signal.SIGSTOP)
        self.cleanup.callback(os.kill, pid, signal.SIGCONT)

    def play(self, picture: str) -> None:
        steady, _ = self.scene("The stage is on {}.", lambda _: time.sleep(2))
        show(steady, picture)
        self.read_registers()
        drained, _ = self.scene("Draining {}.", lambda node: (hollowmere("drain", node), hollowmere("uncordon", node)))
        killed, _ = self.scene("Killing the stage on {}.", self.kill_stage)
        self.await_programs()
        stopped, promised_us = self.scene("Stopping {}.", self.stop_node)
        periods = self.heard()
        results = [period for period in periods if period.cause == "ok"]
        cycles = [period.instance // PERIOD_US for period in periods]
        on_time = sum(period.cause == "ok" and period.latency_us <= self.deadline_us for period in steady)
        self.verdicts += [
            (all(period.redraw()[1] for period in results), f"All {len(results)} results match their pictures"),
            (cycles == list(range(cycles[0], cycles[-1] + 1)), "The PLC heard of every period, in order and once"),
            (on_time == len(steady), f"On time by the PLC's clock: {on_time} of {len(steady)}, the slowest in "
                                     f"{max(period.latency_us for period in steady)} us"),
            (gap_us(drained) == 0, "The drain lost no result"),
            (gap_us(killed) <= 2_000_000, f"The killed stage left a gap of {gap_us(killed)} us; 2 s are allowed"),
            (gap_us(stopped) <= promised_us, f"The stopped node left a gap of {gap_us(stopped)} us; gap_us is "
                                             f"{promised_us}")]


def main() -> int:
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    before = ticks()
    with tempfile.TemporaryDirectory(prefix="hollowmere-demo-") as folder, contextlib.ExitStack() as cleanup:
        demo = Demo(Path(folder), cleanup)
        demo.set_up()
        demo.play(sys.argv[1])
    spent, stolen = (now - then for now, then in zip(ticks(), before))
    print()
    for kept, words in demo.verdicts:
        print(f"  {'kept  ' if kept else 'BROKEN'}  {words}")
    all_kept = all(kept for kept, _ in demo.verdicts)
    print(f"\nVerdict: {'all' if all_kept else 'NOT all'} kept, with {stolen / spent:.1%} of the host's time stolen.")
    return 0 if all_kept else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit(130)
