"""What the scripts for separate machines share."""
import http.client
import json
import os
import ssl
import time
from pathlib import Path
from typing import Any

BINARY = os.environ.get("HOLLOWMERE", "build/bin/hollowmere")
API_PORT = 7401
PAUSE_S = 2.5  # past the verdict "failed" and the two seconds


class Site:
    """What `prepare` wrote."""

    def __init__(self, folder: Path):
        self.folder = folder
        layout = json.loads((folder / "layout.json").read_text())
        self.controllers: list[str] = layout["controllers"].split(",")
        self.agents: list[dict[str, Any]] = layout["agents"]
        self.client = folder / "certs/client"
        self.token = (self.client / "token").read_text().strip()

    def connect(self, controller: int, timeout: float = 30) -> http.client.HTTPConnection:
        return http.client.HTTPSConnection(self.controllers[controller], API_PORT, timeout=timeout,
                                           context=ssl.create_default_context(cafile=self.client / "ca.pem"))

    def read(self, path: str, controller: int = 0) -> bytes:
        connection = self.connect(controller)
        connection.request("GET", path, headers={"Authorization": f"Bearer {self.token}"})
        return connection.getresponse().read()

    def get(self, path: str, controller: int = 0) -> Any:
        return json.loads(self.read(path, controller))


def fault(text: str) -> tuple[float, list[str]]:
    seconds, hosts = text.split(":")
    return float(seconds), hosts.split(",")


def sleep_until(wall_time: float) -> None:
    time.sleep(max(0.0, wall_time - time.time()))
