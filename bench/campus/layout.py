"""What `prepare` has written, as the machines and the client read it."""
import gzip
import http.client
import json
import ssl
import time
from pathlib import Path
from typing import Any

API_PORT = 7401
Json = dict[str, Any]


class Layout:
    """Machines are numbered: first the controllers', and then the agents'."""

    def __init__(self, folder: Path):
        self.folder = folder.resolve()
        written = json.loads((folder / "layout.json").read_text())
        self.controllers: list[str] = written["controllers"]
        self.hosts: list[str] = written["hosts"]
        self.agents: list[Json] = written["agents"]
        self.faults: list[Json] = written["faults"]
        self.switch_of: dict[str, str] = written.get("switch_of", {})
        self.seconds: float = written["seconds"]
        self.binary = self.folder.parent / "hollowmere"
        self.player = self.folder.parent / "player"
        self.headers = {"Authorization": "Bearer " + (folder / "certs/client/token").read_text().strip()}
        self.tls = ssl.create_default_context(cafile=folder / "certs/client/ca.pem")

    def credentials(self, name: str) -> Path:
        for secret in (self.folder / "certs" / name).iterdir():
            secret.chmod(0o600)  # a copy may have lost this
        return self.folder / "certs" / name

    def connect(self, controller: int, timeout: float) -> http.client.HTTPConnection:
        return http.client.HTTPSConnection(self.controllers[controller], API_PORT, timeout=timeout, context=self.tls)

    def read(self, connection: http.client.HTTPConnection, path: str) -> bytes | None:
        """None unless the answer is 200. The connection can be used again in any case."""
        try:
            connection.request("GET", path, headers=self.headers)
            reply = connection.getresponse()
            body = reply.read()
            return body if reply.status == 200 else None
        except (OSError, http.client.HTTPException):
            connection.close()
            return None

    def read_any(self, path: str, timeout: float) -> bytes | None:
        answers = (self.read(self.connect(index, timeout), path) for index in range(len(self.controllers)))
        return next(filter(None, answers), None)


def sleep_until(wall_time: float) -> None:
    time.sleep(max(0.0, wall_time - time.time()))


def save(path: Path, value: Any) -> None:
    path.write_bytes(gzip.compress(json.dumps(value, separators=(",", ":")).encode(), 6))


def load(path: Path) -> Any:
    return json.loads(gzip.decompress(path.read_bytes()))
