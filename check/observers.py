"""The clients that only read: each controller's stream, the sinks' counts, single chains, and the closing state."""
import hashlib
import http.client
import json
import random
import sys
import threading
import time
from pathlib import Path

from caller import Caller
from tape import Json, Tape, background, read_setup, sleep_until

AT_REST_S = 11


class Observers:
    def __init__(self, folder: Path):
        self.setup = read_setup(folder)
        self.caller, self.tape = Caller(folder, self.setup), Tape(folder, "observers")
        self.seen: set[int] = set()
        self.lock = threading.Lock()
        self.recent: list[str] = []
        self.slowness = 1 + self.setup["chains"] / 5000

    def note(self, status: Json) -> None:
        with self.lock:
            if status["revision"] not in self.seen:
                self.seen.add(status["revision"])
                self.recent = self.recent[-20:] + [status["id"]]
                self.tape.write("status", status=status)

    def follow(self, controller: int) -> None:
        after = 0
        while True:
            connection = self.caller.connect(controller, 2.5)
            try:
                connection.request("GET", f"/v1/events?after={after}", headers=self.caller.headers)
                response = connection.getresponse()
                if response.status == 410:
                    after = max(self.seen)
                    self.tape.write("gone", controller=controller, after=after)
                while response.status == 200 and (line := response.readline()).endswith(b"\n"):
                    status = json.loads(line)
                    if "id" not in status:
                        continue
                    after = status["revision"]
                    self.note(status)
                    self.tape.write("streamed", controller=controller, revision=after,
                                    digest=hashlib.sha1(line).hexdigest()[:12])
            except (OSError, http.client.HTTPException):
                pass
            connection.close()
            time.sleep(0.05)

    def read(self, what: str, controller: int, path: str) -> None:
        sent = time.time()
        code, answer = self.caller.ask(controller, "GET", path, timeout=1.5 * self.slowness)
        if code in (200, 404):
            self.tape.write(what, controller=controller, path=path, sent=sent, code=code, answer=answer)

    def poll(self, what: str, pause_s: float) -> None:
        while True:
            time.sleep(pause_s)
            path = f"/v1/chains/{random.choice(self.recent or ['none'])}" if what == "read" else f"/v1/{what}"
            self.read(what, random.randrange(len(self.caller.hosts)), path)

    def run(self, zero: float) -> None:
        controllers = range(len(self.caller.hosts))
        for controller in controllers:
            background(self.follow, controller)
        for what, pause_s in (("read", 0.03), ("read", 0.03), ("delivery", 0.5), ("delivery", 0.5), ("cluster", 0.5)):
            background(self.poll, what, pause_s * self.slowness)
        if self.slowness < 2:
            background(self.poll, "ledger", 2)
        sleep_until(zero + self.setup["seconds"] + AT_REST_S)
        for controller in controllers:
            self.read("last_ledger", controller, "/v1/ledger")
            self.read("history", controller, "/v1/history?limit=100000")
        time.sleep(60)


if __name__ == "__main__":
    Observers(Path(sys.argv[1])).run(float(sys.argv[2]))
