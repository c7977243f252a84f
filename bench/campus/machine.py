"""One machine's part: it starts its processes, does its share of the planned faults, and packs what they wrote."""
import argparse
import contextlib
import gzip
import json
import os
import resource
import signal
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from layout import Json, Layout, save, sleep_until

FIRST_PORT = 7500
SECOND_ROOM_S = 0.5
MOST_VERDICTS = 200_000  # of a controller's log. Beyond that they are thinned out


class Machine:
    def __init__(self, options: argparse.Namespace):
        self.layout = Layout(options.dir)
        self.index: int = options.index
        self.work: Path = options.work.resolve() / str(self.index)
        self.is_controller = self.index < len(self.layout.controllers)
        self.agents = [agent for agent in self.layout.agents if agent["machine"] == self.index]

    def pids(self) -> dict[str, int]:
        return {file.stem: int(file.read_text()) for file in self.work.glob("*.pid")}

    def signal(self, names: list[str], number: int) -> None:
        for name, pid in self.pids().items():
            if name in names:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)

    def end(self, names: list[str], number: int) -> None:
        self.signal(names, number)
        until = time.time() + 5
        for name in names:
            file = self.work / f"{name}.pid"
            with contextlib.suppress(OSError):  # its first thread is a zombie before the others have ended
                task = Path(f"/proc/{file.read_text()}/task")
                while time.time() < until and any(
                        ") Z" not in (thread / "stat").read_text() for thread in task.iterdir()):
                    time.sleep(0.005)
            file.unlink()

    def launch(self, name: str, *command: str | Path, given: str = "", **environment: str) -> None:
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        with open(self.work / f"{name}.log", "ab") as log:
            process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log,
                                       env=os.environ | environment)
        assert process.stdin
        process.stdin.write(given.encode())
        process.stdin.close()
        (self.work / f"{name}.pid").write_text(str(process.pid))

    def start_controller(self) -> None:
        host = self.layout.hosts[self.index]
        address = host if host.startswith("127.") else "0.0.0.0"
        self.launch("controller", self.layout.binary, "controller", "--data-dir", self.work / "data",
                    "--index", str(self.index), "--controllers", ",".join(self.layout.controllers),
                    "--listen", address, "--api", address,
                    "--credentials", self.layout.credentials(f"controller-{self.index}"))

    def start(self, at: float) -> None:
        self.work.mkdir(parents=True)
        if self.index == 0:
            subprocess.run([self.layout.binary, "init", "--data-dir", self.work / "data",
                            "--plant", self.layout.folder / "plant.json"], check=True, stdout=subprocess.DEVNULL)
        sleep_until(at)
        if self.is_controller:
            self.start_controller()
        for port, agent in enumerate(self.agents, FIRST_PORT):
            node = agent["node"]
            (self.work / node).mkdir()
            programs = str(self.work / node / "programs")
            self.launch(f"agent-{node}", self.layout.binary, "agent", "--nodes", node,
                        "--controllers", ",".join(self.layout.controllers),
                        "--credentials", self.layout.credentials(f"agent-{node}"),
                        "--listen", f"{self.layout.hosts[self.index]}:{port}",
                        "--fault-socket", self.work / node / "faults",
                        *(["--program-socket", programs] if agent["roles"] else []))
            if agent["roles"]:
                self.launch(f"player-{node}", self.layout.player, given="\n".join(agent["roles"]),
                            HOLLOWMERE_SOCKET=programs)

    def tell_agents(self, op: str, switches: list[str]) -> None:
        """A passive switch is not there, so the agents drop what would cross it."""
        for agent in self.agents if switches else []:
            with socket.socket(socket.AF_UNIX) as line:
                try:
                    line.settimeout(5)
                    line.connect(str(self.work / agent["node"] / "faults"))
                    line.sendall(json.dumps({"op": op, "nodes": switches, "if_crossed": True}).encode() + b"\n")
                    answer = line.recv(1000).decode().strip()
                except OSError as error:
                    answer = str(error)
            if answer != "ok":
                print(agent["node"], op, answer)

    def leads(self) -> bool:
        answer = self.layout.read(self.layout.connect(self.index, 0.8), "/v1/cluster")
        return answer is not None and json.loads(answer)["leader"] == self.index

    def do_fault(self, fault: Json, at: float) -> None:
        """A pause is silent, since no socket closes."""
        first, second = ([f"{kind}-{node}" for node in fault.get(key, []) for kind in ("agent", "player")]
                         for key in ("paused", "then_paused"))
        sleep_until(at - 1)
        if fault.get("leader") and self.is_controller and self.leads():
            first.append("controller")
        sleep_until(at)
        self.signal(first, signal.SIGSTOP)
        self.tell_agents("silence", fault.get("switches", []))
        if fault.get("restart") and self.is_controller:
            self.end(["controller"], signal.SIGKILL)
            self.start_controller()
        sleep_until(at + SECOND_ROOM_S)
        self.signal(second, signal.SIGSTOP)
        sleep_until(at + fault["for"])
        self.signal(first + second, signal.SIGCONT)
        self.tell_agents("restore", fault.get("switches", []))

    def do_faults(self, start: float) -> None:
        for fault in self.layout.faults:
            self.do_fault(fault, start + fault["at"])

    def lines(self, kind: str) -> Iterator[tuple[str, str]]:
        for file in sorted(self.work.glob(f"{kind}*.log")):
            yield from ((file.stem, line) for line in file.read_text(errors="replace").splitlines())

    def stop(self, results: Path) -> None:
        """Ends the players first, since that closes their spans."""
        memory = {name: int(file.read_text().split()[1]) >> 8 for name, pid in self.pids().items()
                  if (file := Path(f"/proc/{pid}/statm")).exists()}
        started = list(self.pids())
        self.signal(started, signal.SIGCONT)
        self.end([name for name in started if name.startswith("player")], signal.SIGTERM)
        self.end(list(self.pids()), signal.SIGKILL)
        heard: Counter[str] = Counter()
        rows = []
        for name, line in self.lines("player"):
            words = line.split()
            if words[0] == "heard":
                heard[f"{int(words[1]) // 1_000_000} {words[2]} {words[3]}"] += int(words[4])
            else:
                rows.append([name.removeprefix("player-"), *words])
        save(results / f"{self.index}.sinks.gz", {
            "index": self.index, "heard": heard, "rows": rows, "mib": memory,
            "died": [name for name in started if not memory.get(name)]})
        log = [f"{name} {line}\n" for name, line in self.lines("controller" if self.is_controller else "agent")]
        step = 1 + len(log) // MOST_VERDICTS
        kept = "".join(line for number, line in enumerate(log) if number % step == 0 or '"verdict"' not in line)
        (results / f"{self.index}.log.gz").write_bytes(gzip.compress(kept.encode(), 4))
