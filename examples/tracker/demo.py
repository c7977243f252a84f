#!/usr/bin/python3
"""Runs a camera, a detector, a tracker and a PLC through a drain, a lost server and a new recipe.

`hollowmere` and its Python module must be found. Exits 1 if a defect was rejected twice, or missed without a cause.
"""
# mypy: disable-error-code="import"
from __future__ import annotations

import contextlib
import itertools
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any, Callable

import steel

HERE = Path(__file__).parent
EDGES = ("edge-1", "edge-2", "edge-3")
PERIODS_AFTER_A_SCENE = 15
Period = dict[str, Any]  # a line of the PLC's


def hollowmere(*arguments: str | Path, given: object = None, check: bool = True) -> Any:
    return json.loads(subprocess.run(["hollowmere", *arguments, "-o", "json"], input=json.dumps(given), text=True,
                                     stdout=subprocess.PIPE, check=check).stdout)


def wait_for(condition: Callable[[], object], what: str) -> None:
    end = time.monotonic() + 60
    while not condition():
        if time.monotonic() > end:
            sys.exit(f"Gave up waiting for {what}.")
        time.sleep(0.1)


def defects_in(period: Period) -> set[int]:
    """The rows that the detector must have found in that picture, by the threshold that it had."""
    return {row for row in steel.in_view(period["encoder"]) if max(steel.row(row)) / 255 > period["threshold"]}


def verdicts_on(periods: list[Period]) -> list[tuple[bool, str]]:
    results = [period for period in periods if not period["cause"]]
    rejected = Counter(row for result in results for row in result["reject"])
    # A result that the PLC took too late may have had rejects, and the PLC has heard `late` in their place.
    excused = {row for period in periods if period["cause"] == "late" for row in steel.in_view(period["encoder"])}
    missed = {row for result in results for row in defects_in(result)} - rejected.keys() - excused
    encoders = [period["encoder"] for period in periods]
    thresholds = [threshold for threshold, _ in itertools.groupby(result["threshold"] for result in results)]
    totals = [result["total"] for result in results]
    return [
        (encoders == list(range(encoders[0], encoders[-1] + 1)), "The PLC heard of every period, in order and once"),
        (set(rejected.values()) == {1}, f"None of the {len(rejected)} rejected defects was rejected twice"),
        (not missed, "Every defect in a picture that had a result was rejected"),
        (totals == sorted(totals) and not any(result["state_reset"] for result in results[1:]),
         "The tracker kept its state throughout"),
        (thresholds == [0.5, 0.3], "The threshold changed once, at one frame")]


class Line:
    def __init__(self, folder: Path, cleanup: contextlib.ExitStack):
        self.folder, self.cleanup = folder, cleanup
        self.stages: dict[str, list[subprocess.Popen[bytes]]] = {}

    def start(self, *arguments: str, **options: Any) -> subprocess.Popen[bytes]:
        command = [sys.executable, "-B", str(HERE / "programs.py"), *arguments]
        child = self.cleanup.enter_context(subprocess.Popen(command, **options))
        self.cleanup.callback(child.kill)
        return child

    def set_up(self) -> None:
        os.environ["HOLLOWMERE_DIR"] = str(self.folder / "cluster")
        hollowmere("up", HERE / "plant.yaml", "--dir", self.folder / "cluster")
        self.cleanup.callback(hollowmere, "down")
        with open(self.folder / "heard", "wb") as heard:
            self.start("plc", stdout=heard)
        self.start("camera")
        self.stages = {edge: [self.start("detector", edge), self.start("tracker", edge)] for edge in EDGES}
        wait_for(lambda: len(hollowmere("status", check=False)["programs"]) == 2 + 2 * len(EDGES), "the programs")
        hollowmere("apply", "-f", HERE / "chain.yaml", "--timeout", "60s")

    def heard(self) -> list[Period]:
        return [json.loads(line) for line in (self.folder / "heard").read_text().split("\n")[:-1]]

    @staticmethod
    def is_settled() -> bool:
        status = hollowmere("get", "strip")
        return status["state"] == "running" and len(status["grants"]) == 1 and not status.get("protection_missing")

    def scene(self, words: str, act: Callable[[str], object]) -> None:
        """Does something, perhaps to the node that runs the tracker, and says what the PLC has heard since."""
        wait_for(self.is_settled, "the chain to be protected")
        node = next(hop["node"] for hop in reversed(hollowmere("get", "strip")["grants"][0]["hops"]) if "node" in hop)
        first = len(self.heard())
        print(words.format(node), flush=True)
        act(node)
        last = len(self.heard()) + PERIODS_AFTER_A_SCENE
        wait_for(lambda: len(self.heard()) >= last and self.is_settled(), "the chain to go on")
        print(f"  The PLC heard: {dict(Counter(period['cause'] or 'result' for period in self.heard()[first:]))}")

    def lose_server(self, node: str) -> None:
        agents = json.loads((self.folder / "cluster/cluster.json").read_text())["agents"]
        os.kill(next(agent["pid"] for agent in agents if node in agent["nodes"]), signal.SIGKILL)
        for stage in self.stages[node]:
            stage.kill()

    @staticmethod
    def change_recipe(_: str) -> None:
        spec = {**hollowmere("get", "strip")["spec"], "params": {"threshold": 0.3}}
        hollowmere("apply", "-f", "-", "--timeout", "60s", given=spec)


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="hollowmere-demo-") as folder, contextlib.ExitStack() as cleanup:
        line = Line(Path(folder), cleanup)
        line.set_up()
        line.scene("The tracker is on {}.", lambda _: None)
        line.scene("Draining {}.", lambda node: (hollowmere("drain", node), hollowmere("uncordon", node)))
        line.scene("Losing {}.", line.lose_server)
        line.scene("Lowering the threshold, so that faint defects count.", line.change_recipe)
        periods = line.heard()
    print(f"The oldest picture was {max(period.get('age_us', 0) for period in periods) // 1000} ms old at the PLC.\n")
    verdicts = verdicts_on(periods)
    for kept, words in verdicts:
        print(f"  {'kept  ' if kept else 'BROKEN'}  {words}")
    return 0 if all(kept for kept, _ in verdicts) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit(130)
