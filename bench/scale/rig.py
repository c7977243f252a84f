"""Runs the product's own load, and looks at its controllers from outside meanwhile."""
from __future__ import annotations

import http.client
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/e2e"))
import harness as harness  # noqa: E402

Json = dict[str, Any]


class Workload:
    """A folder with plant.json and scenario.jsonl."""

    def __init__(self, folder: Path):
        self.plant_file = folder / "plant.json"
        self.scenario_file = folder / "scenario.jsonl"

    def options(self) -> list[Any]:
        return ["--plant", self.plant_file, "--scenario", self.scenario_file]

    def plant(self) -> Any:
        return json.loads(self.plant_file.read_text())

    def events(self) -> list[Json]:
        return [json.loads(line) for line in self.scenario_file.read_text().splitlines()]


class Controller:
    """One entry of cluster.json."""

    def __init__(self, entry: Json, token: str):
        self.pid: int = entry["pid"]
        self.data_dir = Path(entry["data_dir"])
        self.log = Path(entry["log"])
        self.headers = {"Authorization": f"Bearer {token}"}
        self.connection = http.client.HTTPConnection(entry["url"].removeprefix("http://"))

    def send(self, method: str, path: str) -> bytes:
        self.connection.request(method, path, headers=self.headers)
        return self.connection.getresponse().read()

    def cluster(self) -> Any:
        return json.loads(self.send("GET", "/v1/cluster"))

    def memory_mib(self) -> int:
        return int(Path(f"/proc/{self.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20

    def disk_mib(self) -> int:
        used = subprocess.run(["du", "-sm", self.data_dir], capture_output=True, text=True).stdout
        return int(used.split()[0])

    def cpu_seconds(self) -> dict[str, float]:
        """By the threads' names."""
        used: dict[str, float] = defaultdict(float)
        for task in Path(f"/proc/{self.pid}/task").iterdir():
            used[(task / "comm").read_text().strip()] += int((task / "schedstat").read_text().split()[0]) / 1e9
        return used


def cpu_percent(members: list[Controller], seconds: float) -> dict[str, list[float]]:
    """Of one core, for each kind of thread in each controller."""
    before = [member.cpu_seconds() for member in members]
    time.sleep(seconds)
    after = [member.cpu_seconds() for member in members]
    shares = {name: [round(100 * (now[name] - was[name]) / seconds, 1) for was, now in zip(before, after)]
              for name in after[0]}
    return {name: share for name, share in shares.items() if max(share) > 0}


def agents_cores(cluster: harness.Cluster, seconds: float) -> float:
    files = [Path(f"/proc/{agent['pid']}/schedstat") for agent in cluster.manifest["agents"]]

    def used() -> float:
        return sum(int(file.read_text().split()[0]) for file in files) / 1e9

    began, before = time.monotonic(), used()
    time.sleep(seconds)
    took = time.monotonic() - began
    return (used() - before) / took


@contextmanager
def favoured() -> Iterator[None]:
    """Linux shares full cores out by session. Beside a thousand agents, the clients in this one would get a thousandth,
    and their own wait for a core would be taken for the cluster's. This gives them a controller's share, as root."""
    share = Path("/proc/self/autogroup")
    before = share.read_text().split()[-1]
    share.write_text("-15")
    try:
        yield
    finally:
        share.write_text(before)


def controllers_in(manifest_file: Path) -> list[Controller]:
    manifest = json.loads(manifest_file.read_text())
    return [Controller(entry, manifest["token"]) for entry in manifest["controllers"]]


def restart_s(cluster: harness.Cluster) -> float:
    """From when all controllers start after a crash until the first decision."""
    for index in range(3):
        os.kill(cluster.controller(index)["pid"], signal.SIGKILL)
    for index in range(3):
        harness.wait_for(lambda: not harness.alive(cluster.controller(index)["pid"]))
    began = time.monotonic()
    for index in range(3):
        cluster.restart(cluster.controller(index))
    cluster.call("DELETE", "/v1/chains/nobody", expect=404)
    return round(time.monotonic() - began, 2)


class Bench:
    """`hollowmere bench`, while it runs."""

    def __init__(self, process: subprocess.Popen[str], folder: Path):
        self.process = process
        self.folder = folder

    def under_load(self, loaded_revision: int) -> Path:
        """Waits until the ledger has passed its initial load, and gives the path of cluster.json."""
        def reached() -> Path | None:
            time.sleep(0.2)
            try:
                manifest = next(self.folder.glob("*/cluster.json"))
                return manifest if controllers_in(manifest)[0].cluster()["revision"] > loaded_revision else None
            except (StopIteration, OSError, KeyError, TypeError):
                return None

        manifest: Path = harness.wait_for(reached, "the load to begin")
        return manifest

    def result(self, part: str) -> Any:
        report = json.loads(self.process.communicate()[0])[part][0]
        report["failed_checks"] = [name for name, passed in report["checks"].items() if not passed]
        return report


@contextmanager
def bench(part: str, workload: Workload | None, *options: Any) -> Iterator[Bench]:
    with tempfile.TemporaryDirectory() as folder:
        arguments = ["bench", "--part", part, "--dir", folder, "-o", "json", *(workload.options() if workload else []),
                     *options]
        with subprocess.Popen([harness.BINARY, *map(str, arguments)], stdout=subprocess.PIPE,
                              stderr=subprocess.DEVNULL, text=True) as process:
            try:
                yield Bench(process, Path(folder))
            finally:
                process.terminate()


def rate_of(report: Json) -> Json:
    run = report["saturation"]
    return {"per_second": run["per_second"], "refused": run["refused"], "unknown": run["unknown"],
            "decided_ms": run["decided_ms"], "failed_checks": report["failed_checks"]}
