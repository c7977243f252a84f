"""The cameras, their plant and their chains, and how many of them the planner admits."""
from __future__ import annotations

import bisect
import json
import math
import subprocess
import tempfile
from pathlib import Path
from typing import Any, NamedTuple

RESULT_BYTES, MOST_FRAMES, UPLINK_MBPS = 128, 16, 25_000


class Model(NamedTuple):
    name: str
    height: int
    width: int
    period_us: int
    deadline_us: int

    @property
    def frame_bytes(self) -> int:
        return self.height * self.width


LIGHT = Model("light", 512, 512, 10_000, 20_000)
MEDIUM = Model("medium", 512, 512, 20_000, 30_000)
HEAVY = Model("heavy", 1024, 1280, 25_000, 50_000)
Case = dict[Model, int]  # the cameras of one unit
CASES: dict[str, Case] = {"light": {LIGHT: 1}, "medium": {MEDIUM: 1}, "heavy": {HEAVY: 1}, "mix": {HEAVY: 1, LIGHT: 2}}


def command(*arguments: object, given: object = None) -> Any:
    done = subprocess.run(["hollowmere", *map(str, arguments), "-o", "json"], input=json.dumps(given), text=True,
                          capture_output=True, timeout=60)
    if not done.stdout:
        raise RuntimeError(done.stderr)
    return json.loads(done.stdout)


def cameras_of(case: Case, units: int) -> dict[str, Model]:
    return {f"{model.name}-{number}": model for model, each in case.items() for number in range(units * each)}


class Plan(NamedTuple):
    case: Case
    units: int
    wcet_us: dict[Model, list[int]]
    jitter_us: dict[str, int]  # of a `wire`, the `uplink` and the `node`

    def chains(self) -> list[dict[str, Any]]:
        return [{"id": name, "source": name, "sink": "plc", "attached": True, "period_us": model.period_us,
                 "deadline_us": model.deadline_us, "bytes": model.frame_bytes,
                 "stages": [{"program": model.name, "wcet_us": self.wcet_us[model], "out_bytes": RESULT_BYTES}]}
                for name, model in cameras_of(self.case, self.units).items()]

    def write_plant(self, folder: str) -> Path:
        devices = ["plc", *cameras_of(self.case, self.units)]
        nodes: list[dict[str, Any]] = [{"id": name, "kind": "device"} for name in devices]
        nodes += [{"id": "switch", "kind": "switch"}, {"id": "edge", "kind": "edge", "lanes": 1, "jitter": "node"}]
        links = [{"id": f"to-{name}", "a": "switch", "b": name, "mbps": 10_000, "jitter": "wire"} for name in devices]
        links += [{"id": "uplink", "a": "switch", "b": "edge", "mbps": UPLINK_MBPS, "jitter": "uplink"}]
        path = Path(folder, "plant.json")
        path.write_text(json.dumps({
            "name": "gpu", "cycle_us": math.lcm(*(model.period_us for model in self.case)), "slot_us": 50,
            "jitter": {name: {"table": [[limit, 0]]} for name, limit in self.jitter_us.items()},
            "nodes": nodes, "links": links}))
        return path

    def is_refused(self) -> bool:
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "chains.json").write_text(json.dumps(self.chains()))
            return bool(command("schedule", self.write_plant(folder), f"{folder}/chains.json")["refused"])


def spread_slack(wcet_us: dict[Model, list[int]]) -> dict[str, int]:
    """Limits that hand the hops what the tightest deadline leaves after a full batch and its frames' wires."""
    slack_us = min(model.deadline_us - times[-1] - model.frame_bytes * 9.6 * (1 / 10_000 + len(times) / UPLINK_MBPS)
                   for model, times in wcet_us.items()) - 500
    shares = {"wire": 0.16, "uplink": 0.2, "node": 0.28}  # a chain passes each kind of link twice
    return {name: max(50, int(slack_us * share) // 50 * 50) for name, share in shares.items()}


def fullest(case: Case, medians_us: dict[Model, list[int]], margin_percent: int, seats: int) -> Plan:
    """Declares the median and the Python SDK's hand-over, with a margin on both."""
    wcet_us = {model: [(median + 100 + 25 * size) * (100 + margin_percent) // 100
                       for size, median in enumerate(medians_us[model][:seats], 1)] for model in case}
    plan = Plan(case, 0, wcet_us, spread_slack(wcet_us))
    return plan._replace(units=bisect.bisect(range(1, 128), False, key=lambda n: plan._replace(units=n).is_refused()))
