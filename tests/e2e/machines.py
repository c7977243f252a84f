"""A cluster with certificates, started process by process, with one loopback address standing in for each machine."""
from __future__ import annotations

import http.client
import json
import random
import ssl
import subprocess
from pathlib import Path
from typing import Any

import harness
from harness import run, wait_for

NODES = ["cell", "sw-1", "sw-2", "edge-1", "edge-2", "edge-3"]


class Machines(harness.TestCase):
    def setUp(self) -> None:
        super().setUp()
        network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        self.hosts = [f"{network}.{i + 1}" for i in range(3)]
        self.plant = self.write("plant.json", harness.plant())
        self.certs = self.folder / "certs"
        run("certs", "--dir", self.certs, "--controllers", ",".join(self.hosts), "--agent", "all=" + ",".join(NODES),
            "--agent", "cameras=cam-1")
        self.controllers: dict[int, subprocess.Popen[bytes]] = {}

    def data(self, index: int) -> Path:
        return self.folder / f"data-{index}"

    def log(self, name: Any) -> list[harness.Json]:
        return [json.loads(line) for line in (self.folder / f"{name}.log").read_text().splitlines()]

    def spawn(self, name: Any, *arguments: Any) -> subprocess.Popen[bytes]:
        with open(self.folder / f"{name}.log", "ab") as log:
            child = subprocess.Popen([harness.BINARY, *map(str, arguments)], stderr=log)
        self.addCleanup(child.wait)
        self.addCleanup(child.kill)
        return child

    def boot(self, *indices: int) -> None:
        for i in indices:
            self.controllers[i] = self.spawn(
                i, "controller", "--data-dir", self.data(i), "--credentials", self.certs / f"controller-{i}",
                "--index", i, "--controllers", ",".join(self.hosts), "--api", self.hosts[i])

    def agent(self, name: str) -> subprocess.Popen[bytes]:
        return self.spawn(name, "agent", "--credentials", self.certs / f"agent-{name}", "--controllers",
                          ",".join(self.hosts), "--listen", "127.0.0.1:0", "--nodes", *NODES)

    def stop(self) -> None:
        while self.controllers:
            child = self.controllers.popitem()[1]
            child.terminate()
            self.assertEqual(child.wait(harness.PATIENCE_S), 0)

    def request(self, index: int, method: str, path: str, body: Any = None, token: str = "token") -> tuple[int, Any]:
        trust = ssl.create_default_context(cafile=self.certs / "client/ca.pem")
        connection = http.client.HTTPSConnection(self.hosts[index], 7401, timeout=harness.PATIENCE_S, context=trust)
        bearer = (self.certs / "client" / token).read_text().strip()
        try:
            connection.request(method, path, body and json.dumps(body), {"Authorization": f"Bearer {bearer}"})
            response = connection.getresponse()
            raw = response.read()
            return response.status, json.loads(raw) if "json" in response.getheader("Content-Type", "") else raw
        except OSError:
            return 0, None
        finally:
            connection.close()

    def call(self, index: int, method: str, path: str, body: Any = None) -> Any:
        """Asks until the cluster has started and says yes."""
        return wait_for(lambda: (reply := self.request(index, method, path, body))[0] == 200 and reply, path)[1]

    def admit(self, name: str, index: int = 0) -> harness.Json:
        return self.call(index, "PUT", f"/v1/chains/{name}?wait=running", harness.chain(name))

    def held(self, index: int) -> list[str]:
        return [status["id"] for status in self.call(index, "GET", "/v1/ledger")["chains"]]

    def found(self) -> harness.Json:
        run("init", "--data-dir", self.data(0), "--plant", self.plant)
        self.boot(0, 1, 2)
        self.agent("all")
        status = self.admit("first")
        for index in range(3):
            self.assertEqual(self.held(index), ["first"])
        return status
