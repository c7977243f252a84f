"""The two places where the pilot can run: a ring of Linux bridges, or a cluster from `hollowmere up`."""
from __future__ import annotations

import abc
import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from bed import Bed, Cluster
from camera import SHRINK, WIRE_BYTES

HERE = Path(__file__).parent
SERVERS = ["edge-1", "edge-2", "edge-3"]
CAMERAS = {"top": "cam-top", "line": "cam-line"}  # by chain
HOSTS = {"cam-top": ["edge-1", "edge-2"], "cam-line": ["edge-1", "edge-3"], "plc": ["edge-2"]}
SINKS = {"top": "plc", "line": "plc"}  # by chain
EDITS: dict[str, dict[str, str]] = {}  # by file
if SHRINK > 2:
    # On such slow links the tracker's state gets back in time only from the PLC's own host, and one machine may not
    # have both copies. So that chain ends at a PC beside the PLC, which has an agent of its own.
    SINKS["top"], HOSTS["gateway"] = "gateway", ["gateway"]
    EDITS["top.yaml"] = {"node: plc": "node: gateway", "on: [edge-1, edge-3]": "on: [edge-2]"}
    EDITS["plant.yaml"] = {
        "  - {id: archive": "  - {id: gateway, kind: device}\n  - {id: archive",
        "  - {id: p1": "  - {id: g1, a: sw-2, b: gateway, address: 198.18.0.32/24, <<: *slow}\n  - {id: p1"}


def hasten(child: subprocess.Popen[bytes], priority: int) -> None:
    """In a plant it would have a core of its own."""
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(child.pid, os.SCHED_FIFO, os.sched_param(priority))


class Site(abc.ABC):
    folder: Path

    def file(self, name: str) -> Path:
        """A copy of the plant or of a chain, in which speeds and pictures have shrunk."""
        def shrunk(field: re.Match[str]) -> str:
            least = 2 * WIRE_BYTES if field[1] == "other_bytes" else 1
            return f"{field[1]}: {max(least, int(field[2]) // SHRINK)}"
        text = re.sub(r"\b(mbps|bytes|other_bytes): (\d+)", shrunk, (HERE / name).read_text())
        for old, new in EDITS.get(name, {}).items():
            text = text.replace(old, new)
        (self.folder / name).write_text(text)
        return self.folder / name

    @abc.abstractmethod
    def cli(self, *arguments: object, check: bool = True) -> str:
        """What the command prints."""

    @abc.abstractmethod
    def start(self, machine: str, *command: object, **options: Any) -> subprocess.Popen[bytes]:
        """The process finds that machine's agent."""

    @abc.abstractmethod
    def source_of(self, chain: str) -> list[str]:
        """The arguments of programs.py."""

    def start_programs(self, plc_address: str, plc_port: int) -> None:
        """Returns when all have attached."""
        places = [(server, [stage, server]) for server in SERVERS for stage in ("detect", "track", "crop")]
        for chain, device in CAMERAS.items():
            sink = SINKS[chain]
            places += [(host, self.source_of(chain)) for host in HOSTS[device]]
            places += [(host, ["plc", sink, chain, plc_address, str(plc_port)]) for host in HOSTS[sink]]
        script = [sys.executable, "-B", HERE / "programs.py"]
        children = [self.start(machine, *script, *arguments) for machine, arguments in places]
        with open(self.folder / "archive.txt", "wb") as kept:
            children.append(self.start("archive", *script, "archive", stdout=kept))
        end = time.monotonic() + 60
        while time.monotonic() < end and len(children) > sum(
                each["processes"] for each in json.loads(self.cli("status", "-o", "json", check=False))["programs"]):
            time.sleep(0.1)
        for child in children:
            hasten(child, 10)

    def await_healthy(self) -> None:
        end = time.monotonic() + 60
        while json.loads(self.cli("status", "-o", "json", check=time.monotonic() > end))["parts"]:
            time.sleep(0.1)


class Ring(Site):
    def __init__(self, folder: Path, cleanup: contextlib.ExitStack, binary: str = "hollowmere"):
        self.folder = folder
        self.bed = cleanup.enter_context(Bed(self.file("plant.yaml"), binary))
        if SHRINK == 1:
            self.bed.give_switches_own_cores()
        self.cluster = Cluster(self.bed, folder).up()
        for chain, device in CAMERAS.items():
            hasten(self.start(device, sys.executable, "-B", HERE / "camera.py", chain, self.bed.address(device)), 30)

    def cli(self, *arguments: object, check: bool = True) -> str:
        return self.cluster.cli(*arguments, check=check).stdout

    def start(self, machine: str, *command: object, **options: Any) -> subprocess.Popen[bytes]:
        return self.cluster.start(machine, *command, **options)

    def source_of(self, chain: str) -> list[str]:
        return ["source", CAMERAS[chain], chain, self.bed.address(CAMERAS[chain])]

    def plc_socket(self) -> socket.socket:
        with self.bed.inside("plc"):
            plc = socket.socket(type=socket.SOCK_DGRAM)
        plc.bind((self.bed.address("plc"), 0))
        return plc

    def cut(self, link: str) -> None:
        self.bed.cut(link)

    def mend(self, link: str) -> None:
        self.bed.restore(link)
        self.await_healthy()

    def switch_off(self, server: str) -> None:
        self.bed.power_off(server)
        self.cluster.kill(server)


class Desk(Site):
    def __init__(self, folder: Path, cleanup: contextlib.ExitStack, binary: str = "hollowmere"):
        self.folder, self.cleanup, self.binary = folder, cleanup, binary
        self.cli("up", self.file("plant.yaml"))
        cleanup.callback(self.cli, "down")

    def cli(self, *arguments: object, check: bool = True) -> str:
        command = [self.binary, *map(str, arguments), "--dir", str(self.folder / "cluster")]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=check).stdout

    def start(self, machine: str, *command: object, **options: Any) -> subprocess.Popen[bytes]:
        environment = {**os.environ, "HOLLOWMERE_SOCKET": str(self.folder / f"cluster/programs/{machine}.sock")}
        child = self.cleanup.enter_context(subprocess.Popen(list(map(str, command)), env=environment, **options))
        self.cleanup.callback(child.kill)
        return child

    def source_of(self, chain: str) -> list[str]:
        return ["source_without_camera", CAMERAS[chain], chain]

    def plc_socket(self) -> socket.socket:
        plc = socket.socket(type=socket.SOCK_DGRAM)
        plc.bind(("127.0.0.1", 0))
        return plc

    def replay(self, **event: object) -> None:
        (self.folder / "event.jsonl").write_text(json.dumps({"at_ms": 0, **event}))
        self.cli("replay", self.folder / "event.jsonl")

    def cut(self, link: str) -> None:
        self.replay(op="fail", how="pause", links=[link])

    def mend(self, link: str) -> None:
        self.replay(op="restore", links=[link])
        self.await_healthy()

    def switch_off(self, server: str) -> None:
        agents = json.loads((self.folder / "cluster/cluster.json").read_text())["agents"]
        os.kill(next(agent["pid"] for agent in agents if server in agent["nodes"]), signal.SIGKILL)
