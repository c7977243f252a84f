#!/usr/bin/env python3
"""What state, params and the time of a picture cost a frame, in processor time of real agents and a Python stage.

usage: state_cost.py [CASE...]

One chain passes a switch's agent and an edge node's, at 50 frames a second. The cases take turns, three times each.
$HOLLOWMERE names another build, for which only the case `plain` may do.
"""
# mypy: disable-error-code="import"
from __future__ import annotations

import contextlib
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

ROOT = Path(__file__).parents[1]
sys.path.insert(0, str(ROOT / "tests/e2e"))
import harness  # noqa: E402

PERIOD_US = 20_000
SECONDS = 5
ROUNDS = 3
# The stage's state_bytes, the spec's params, and whether the camera says when it took each picture.
CASES: dict[str, tuple[int, object, bool]] = {
    "plain": (0, None, False), "taken": (0, None, True), "params-4k": (0, "x" * 4_000, False),
    "state-64": (64, None, False), "state-4k": (4_096, None, False), "state-64k": (65_536, None, False)}

CAMERA = """
import hollowmere, sys
for turn in hollowmere.source("cam", "c"):
    turn.send(bytes(1000), hollowmere.now_us()) if sys.argv[1] == "True" else turn.send(bytes(1000))
"""
STAGE = """
import hollowmere, sys
state = bytes(int(sys.argv[1]))
for turn in hollowmere.stage("edge", "model"):
    if state:
        turn.keep(state)
    turn.send(b"result" if sys.argv[2] == "False" else turn.params[:6].encode())
"""
SINK = "import hollowmere\nfor result in hollowmere.sink('plc', 'c'): pass"
PLANT = {"cycle_us": PERIOD_US, "slot_us": 125, "jitter": {"host": {"table": [[3_000, 0]]}},
         "nodes": [{"id": "sw", "kind": "switch"}, {"id": "edge", "kind": "edge", "lanes": 1, "jitter": "host"},
                   {"id": "cam", "kind": "device"}, {"id": "plc", "kind": "device"}],
         "links": [{"id": name + ":sw", "a": name, "b": "sw", "mbps": 10_000, "jitter": "host"}
                   for name in ("edge", "cam", "plc")]}


def processor_us(pid: int, threads: tuple[str, ...] = ("",)) -> float:
    tasks = [task for task in Path(f"/proc/{pid}/task").iterdir() if (task / "comm").read_text().startswith(threads)]
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1_000


def measure(cluster: Any, state_bytes: int, params: object, says_taken: bool) -> tuple[float, float]:
    """The microseconds that a frame takes of both agents' carriers together, and of the stage's process."""
    with contextlib.ExitStack() as cleanup:
        def start(code: str, *arguments: object) -> int:
            child = cleanup.enter_context(subprocess.Popen(
                [sys.executable, "-B", "-c", code, *map(str, arguments)],
                env={"HOLLOWMERE_DIR": str(cluster.dir), "PYTHONPATH": str(ROOT / "sdk")}))
            cleanup.callback(child.kill)
            return child.pid

        def spent() -> tuple[float, float]:
            threads = ("carrier", "wire", "copier")
            return sum(processor_us(agent["pid"], threads) for agent in cluster.manifest["agents"]), processor_us(pid)

        start(CAMERA, says_taken)
        start(SINK)
        pid = start(STAGE, state_bytes, params is not None)
        stage: dict[str, Any] = {"program": "model", "wcet_us": 1_000, "out_bytes": 64}
        spec: dict[str, Any] = {
            "id": "c", "attached": True, "source": "cam", "sink": "plc", "bytes": 1_000, "deadline_us": PERIOD_US,
            "stages": [{**stage, "state_bytes": state_bytes} if state_bytes else stage],
            **({} if params is None else {"params": params})}
        harness.wait_for(lambda: cluster.request("PUT", "/v1/chains/c?wait=running", spec).status == 200, "the chain")
        before = spent()
        time.sleep(SECONDS)
        after = spent()
        cluster.cli("retire", "c")
    frames = SECONDS * 1e6 / PERIOD_US
    return (after[0] - before[0]) / frames, (after[1] - before[1]) / frames


def main() -> None:
    names = sys.argv[1:] or list(CASES)
    if not set(names) <= CASES.keys():
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as folder, harness.Cluster(Path(folder), PLANT, 1, agents=2) as cluster:
        rounds = [{name: measure(cluster, *CASES[name]) for name in names} for _ in range(ROUNDS)]
    print(f"{'us a frame':12}{'carriers':>20}{'stage':>20}")
    for name in names:
        print(f"{name:12}" + "".join(" ".join(f"{one[name][part]:.0f}" for one in rounds).rjust(20) for part in (0, 1)))


if __name__ == "__main__":
    main()
