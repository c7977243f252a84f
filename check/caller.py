"""One client's connections to the controllers."""
import http.client
import json
import ssl
import threading
from pathlib import Path

from tape import Json

NO_ANSWER = 0


class Caller:
    def __init__(self, folder: Path, setup: Json):
        self.hosts: list[str] = setup["controllers"]
        self._tls = ssl.create_default_context(cafile=folder / "certs/client/ca.pem")
        self.headers = {"Authorization": "Bearer " + (folder / "certs/client/token").read_text().strip()}
        self._open: dict[tuple[int, int], http.client.HTTPSConnection] = {}

    def connect(self, controller: int, timeout: float) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(self.hosts[controller], 7401, timeout=timeout, context=self._tls)

    def ask(self, controller: int, method: str, path: str, body: Json | None = None, key: str | None = None,
            timeout: float = 2.5) -> tuple[int, Json]:
        slot = threading.get_ident(), controller
        connection = self._open.pop(slot, None) or self.connect(controller, timeout)
        try:
            if connection.sock:
                connection.sock.settimeout(timeout)
            connection.request(method, path, None if body is None else json.dumps(body),
                               self.headers | ({"Idempotency-Key": key} if key else {}))
            response = connection.getresponse()
            answer = response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException):
            connection.close()
            return NO_ANSWER, {}
        self._open[slot] = connection
        return answer
