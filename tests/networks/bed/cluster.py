"""A cluster on a bed, set up as docs/operations.md says: a machine for each controller, and an agent on each host."""
from __future__ import annotations

import http.client
import json
import os
import ssl
import subprocess
import time
from pathlib import Path
from typing import Any

from .network import Bed

LATENESS = {"below_promise", "broken_profile", "over_wcet", "overloaded"}


class Cluster:
    """Its processes end with the bed. Their logs, data and certificates are in `folder`."""

    def __init__(self, bed: Bed, folder: Path, controllers: int = 3):
        self.bed, self.folder, self.certs = bed, folder, folder / "certs"
        self.controllers: list[str] = []
        self.processes: dict[str, list[subprocess.Popen[bytes]]] = {}
        self.add_controllers(controllers)

    @property
    def members(self) -> str:
        return ",".join(map(self.bed.management_address, self.controllers))

    def add_controllers(self, count: int) -> None:
        """Makes their machines and certificates, and starts nothing."""
        for _ in range(count):
            self.controllers.append(f"controller-{len(self.controllers)}")
            self.bed.add_machine(self.controllers[-1])
            (self.folder / self.controllers[-1]).mkdir(mode=0o700)
        self.certify()

    def certify(self) -> None:
        self.cli("certs", "--dir", self.certs, "--controllers", self.members, "--plant", self.bed.plant)

    def up(self) -> Cluster:
        self.cli("init", "--data-dir", self.folder / self.controllers[0], "--plant", self.bed.plant)
        self.start_controllers()
        for host in self.bed.named("host"):
            self.start_agent(host)
        self.await_healthy()
        return self

    def start_controllers(self) -> None:
        for index, name in enumerate(self.controllers):
            self.start(name, self.bed.binary, "controller", "--data-dir", self.folder / name, "--index", index,
                       "--credentials", self.certs / name, "--controllers", self.members,
                       "--listen", "0.0.0.0", "--api", "0.0.0.0")

    def start_agent(self, host: str, *options: object) -> None:
        self.start(host, self.bed.binary, "agent", "--nodes", host, "--controllers", self.members,
                   "--credentials", self.certs / f"agent-{host}", "--listen", "0.0.0.0:7403", "--payload-port", 7404,
                   "--program-socket", self.folder / host / "programs/agent", *options)

    def start(self, machine: str, *command: object, **options: Any) -> subprocess.Popen[bytes]:
        """A program that is started so finds that machine's agent."""
        (self.folder / machine).mkdir(exist_ok=True)
        if machine in self.bed.named("host"):
            (self.folder / machine / "programs").mkdir(exist_ok=True)
        with open(self.folder / f"{machine}.log", "ab") as log:
            child = self.bed.start(machine, *command, stderr=log,
                                   env={**os.environ, "HOLLOWMERE_DIR": str(self.folder / machine)}, **options)
        self.processes.setdefault(machine, []).append(child)
        return child

    def kill(self, machine: str) -> None:
        """Ends all that was started on it."""
        children = self.processes.pop(machine)
        for child in children:
            child.kill()
        for child in children:
            child.wait()

    def cli(self, *arguments: object, given: str = "", check: bool = True) -> subprocess.CompletedProcess[str]:
        """Runs a command in the office."""
        environment = {name: value for name, value in os.environ.items() if name != "HOLLOWMERE_DIR"}
        environment.update(HOLLOWMERE_ENDPOINTS=self.members, HOLLOWMERE_CREDENTIALS=str(self.certs / "client"))
        with self.bed.inside("office"):
            done = subprocess.run([self.bed.binary, *map(str, arguments)], input=given, text=True, capture_output=True,
                                  env=environment, timeout=180)
        if check and done.returncode != 0:
            raise RuntimeError(f"{arguments} exited with {done.returncode}\n{done.stdout}{done.stderr}")
        return done

    def get(self, path: str) -> Any:
        trust = ssl.create_default_context(cafile=self.certs / "client/ca.pem")
        token = (self.certs / "client/read-token").read_text().strip()
        connection = http.client.HTTPSConnection(self.members.split(",")[0], 7401, timeout=60, context=trust)
        try:
            with self.bed.inside("office"):
                connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
            return json.load(connection.getresponse())
        finally:
            connection.close()

    def await_healthy(self) -> None:
        """Waits until nothing needs attention but what a busy machine has made late."""
        end = time.monotonic() + 60
        while True:
            status = json.loads(self.cli("status", "-o", "json", check=False).stdout or "{}")
            kinds = {problem["kind"] for problem in status.get("attention", [])}
            if status.get("ready") and not status["parts"] and kinds <= LATENESS and all(
                    each["health"] == "healthy" for each in self.get("/v1/cluster")["controllers"]):
                return
            if time.monotonic() > end:
                raise TimeoutError(f"the cluster is not healthy: {status}")
            time.sleep(0.1)
