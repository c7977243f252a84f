"""Starts real clusters for tests, and talks to them as an outside tool would.

    class MyTest(harness.TestCase):
        def test_something(self):
            cluster = self.start(harness.plant())
            status = cluster.put(harness.chain("c1"), wait="running")
"""
from __future__ import annotations

import contextlib
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import unittest
import urllib.parse
import uuid
from pathlib import Path
from typing import Any, Callable, NamedTuple

sys.path.append(str(Path(__file__).parents[1] / "faults"))
from port_claims import claim_ports  # noqa: E402
from stalls import StallMeter  # noqa: E402

BINARY = os.path.abspath(os.environ.get("HOLLOWMERE", Path(__file__).parents[2] / "build/bin/hollowmere"))
SANITIZED = bool(os.environ.get("HOLLOWMERE_SANITIZE"))
# Tests judge outcomes, not speed: this only ends one that hangs.
PATIENCE_S = 180 if SANITIZED else 60
# What needs attention on a busy machine, with no fault in the product.
LATENESS = {"below_promise", "broken_profile", "over_wcet", "overloaded"}
Json = dict[str, Any]


def run(*arguments: Any, expect: int | None = 0, stdin: str = "", timeout: float = 3 * PATIENCE_S,
        **options: Any) -> subprocess.CompletedProcess[str]:
    """Runs the binary. Fails unless it exits with `expect`; None allows any code."""
    argv = [BINARY, *map(str, arguments)]
    done = subprocess.run(argv, input=stdin, capture_output=True, encoding="utf-8", timeout=timeout, **options)
    if expect is not None and done.returncode != expect:
        raise AssertionError(f"{' '.join(argv)} exited with {done.returncode}, not {expect}\n"
                             f"{done.stdout[-4000:]}\n{done.stderr[-4000:]}")
    if argv[1:2] == ["up"] and "--dir" in argv and done.returncode == 0:
        claim_ports(argv[argv.index("--dir") + 1])
    return done


def run_json(*arguments: Any, **options: Any) -> Any:
    return json.loads(run(*arguments, "-o", "json", **options).stdout)


def wait_for(condition: Callable[[], Any], what: str = "a condition", timeout: float = PATIENCE_S) -> Any:
    """Returns the condition's first true value."""
    end = time.monotonic() + timeout
    while not (value := condition()):
        if time.monotonic() > end:
            raise AssertionError(f"still waiting for {what} after {timeout} s")
        time.sleep(0.02)
    return value


def alive(pid: int) -> bool:
    """False for a zombie, once its last thread has gone."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    except OSError:
        return False
    return fields[0] not in "ZX" or int(fields[17]) > 1


def plant(edges: int = 3, lanes: int = 2, **fields: Any) -> Json:
    """No jitter. cam-1, cam-2 and plc-1 hang on `cell`; it and each edge-N reach both sw-1 and sw-2.

    A link is named for its ends, such as "edge-1:sw-2".
    """
    names = [f"edge-{i + 1}" for i in range(edges)]
    devices = ["cam-1", "cam-2", "plc-1"]
    pairs = [(device, "cell") for device in devices] + [("sw-1", "sw-2")]
    pairs += [(name, switch) for name in ["cell", *names] for switch in ("sw-1", "sw-2")]
    nodes: list[Json] = [{"id": name, "kind": "switch"} for name in ("cell", "sw-1", "sw-2")]
    nodes += [{"id": name, "kind": "edge", "lanes": lanes, "labels": ["gpu"], "zone": "hall"} for name in names]
    nodes += [{"id": name, "kind": "device"} for name in devices]
    return {"name": "test", "cycle_us": 10_000, "slot_us": 125, "clock_error_us": 1, "nodes": nodes,
            "links": [{"id": f"{a}:{b}", "a": a, "b": b, "mbps": 1000, "delay_us": 5} for a, b in pairs], **fields}


def chain(name: str, wcet_us: int = 1000, on: list[str] | None = None, **fields: Any) -> Json:
    """A spec for plant()."""
    stage = {"wcet_us": wcet_us, "out_bytes": 128, **({"on": on} if on else {})}
    return {"id": name, "source": "cam-1", "sink": "plc-1", "deadline_us": 20_000, "bytes": 4000, "stages": [stage],
            **fields}


def edge_nodes(status: Json) -> list[str]:
    """The edge nodes of all of a status's grants."""
    return [hop["node"] for grant in status["grants"] for hop in grant["hops"] if "node" in hop]


def as_read(answer: Json) -> Json:
    """The status in the answer to a put, as a read gives it once that change has ended."""
    return {name: value for name, value in answer.items() if name != "change_id"}


class Reply(NamedTuple):
    status: int
    body: Any  # parsed if it is JSON, otherwise bytes
    headers: http.client.HTTPMessage


class Cluster:
    """A cluster that `up` starts in `folder`/cluster. `layout` is a plant, or the path of one.

    If it is `metered`, its `stalls` say what the machine has cost its chains.
    """

    def __init__(self, folder: Path, layout: Json | Path, controllers: int = 3, agents: int | None = None,
                 traffic: float = 1.0, tls: bool = False, metered: bool = False):
        self.folder = Path(folder)
        self.dir = self.folder / "cluster"
        self.plant_file = self.folder / ("plant.json" if isinstance(layout, dict) else f"plant{layout.suffix}")
        self.folder.mkdir(parents=True, exist_ok=True)
        self.plant_file.write_bytes(json.dumps(layout).encode() if isinstance(layout, dict) else layout.read_bytes())
        self._options = ["--controllers", controllers, "--traffic", traffic, *(["--agents", agents] if agents else [])]
        self._options += ["--tls"] if tls else []  # then only commands work, and no request of this class's own
        self._children: list[subprocess.Popen[bytes]] = []
        self._agents: list[tuple[int, str, list[str]]] = []
        self._meter = contextlib.ExitStack()
        if metered:
            self.stalls = StallMeter(self.folder / "stalls.jsonl", "", self._running_agents)

    def _running_agents(self) -> list[tuple[int, str, list[str]]]:
        with contextlib.suppress(OSError, ValueError):  # the file is being written
            self._agents = [(agent["pid"], "agent", agent["nodes"]) for agent in self.manifest["agents"]]
        return self._agents

    def up(self) -> Cluster:
        run("up", self.plant_file, "--dir", self.dir, "--timeout", f"{2 * PATIENCE_S}s", *self._options)
        return self

    def down(self) -> None:
        if (self.dir / "cluster.json").exists():
            run("down", "--dir", self.dir)
        while self._children:
            self._children.pop().wait(PATIENCE_S)

    def __enter__(self) -> Cluster:
        self.up()
        if hasattr(self, "stalls"):
            self._meter.enter_context(self.stalls)
        return self

    def __exit__(self, *_: Any) -> None:
        self._meter.close()
        self.down()

    @property
    def manifest(self) -> Json:
        return json.loads((self.dir / "cluster.json").read_text(encoding="utf-8"))

    @property
    def token(self) -> str:
        return self.manifest["token"]

    @property
    def read_token(self) -> str:
        return (self.dir / "credentials/read-token").read_text().strip()

    @property
    def urls(self) -> list[str]:
        return [controller["url"] for controller in self.manifest["controllers"]]

    def cli(self, command: str, *arguments: Any, **options: Any) -> subprocess.CompletedProcess[str]:
        return run(command, *arguments, "--dir", self.dir, **options)

    def cli_json(self, command: str, *arguments: Any, **options: Any) -> Any:
        return run_json(command, *arguments, "--dir", self.dir, **options)

    def replay(self, events: list[Json]) -> Json:
        scenario = self.folder / "scenario.jsonl"
        scenario.write_text("".join(json.dumps(event) + "\n" for event in events))
        return self.cli_json("replay", scenario)

    def connect(self, controller: int = 0, timeout: float = PATIENCE_S) -> http.client.HTTPConnection:
        return http.client.HTTPConnection(urllib.parse.urlsplit(self.urls[controller]).netloc, timeout=timeout)

    def request(self, method: str, path: str, body: Any = None, controller: int = 0,
                headers: dict[str, str] | None = None, timeout: float = PATIENCE_S) -> Reply:
        """One attempt at one controller. A body that is not bytes goes as JSON."""
        connection = self.connect(controller, timeout)
        try:
            data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
            connection.request(method, path, data, {"Authorization": f"Bearer {self.token}", **(headers or {})})
            response = connection.getresponse()
            raw = response.read()
            assert response.status != 503 or b'"internal_error"' not in raw, raw  # a retry would hide it
            is_json = raw and "json" in response.getheader("Content-Type", "")
            return Reply(response.status, json.loads(raw) if is_json else raw, response.headers)
        finally:
            connection.close()

    def call(self, method: str, path: str, body: Any = None, expect: int = 200) -> Any:
        """Tries the running controllers in turn, with one key, until one decides."""
        headers = {} if method == "GET" else {"Idempotency-Key": uuid.uuid4().hex}

        def attempt() -> Reply | None:
            for index in range(len(self.urls)):
                try:
                    self.request("GET", "/healthz", controller=index, timeout=1)
                    reply = self.request(method, path, body, index, headers)
                except (OSError, http.client.HTTPException):
                    continue
                if reply.status not in (429, 503):
                    return reply
            return None

        reply = wait_for(attempt, f"an answer to {method} {path}")
        if reply.status != expect:
            raise AssertionError(f"{method} {path} gave {reply.status}, not {expect}: {reply.body}")
        return reply.body

    def get(self, path: str) -> Any:
        return self.call("GET", path)

    def put(self, spec: Json, expect: int = 200, **query: str) -> Json:
        path = f"/v1/chains/{urllib.parse.quote(spec['id'], safe='')}"
        return self.call("PUT", path + ("?" + urllib.parse.urlencode(query) if query else ""), spec, expect)

    def status(self, name: str) -> Json:
        return self.get(f"/v1/chains/{urllib.parse.quote(name, safe='')}")

    def wait_state(self, name: str, state: str) -> Json:
        return wait_for(lambda: (now := self.status(name))["state"] == state and now, f"{name} to be {state}")

    def delivery(self) -> dict[str, Json]:
        return {row["id"]: row for row in self.get("/v1/delivery")["chains"]}

    def leader(self) -> int:
        return wait_for(lambda: (seen := self.get("/v1/cluster"))["leader"] is not None and seen, "a leader")["leader"]

    def wait_ready(self) -> None:
        def ready(index: int) -> bool:
            try:
                return self.request("GET", "/v1/cluster", controller=index).body.get("ready", False)
            except (OSError, http.client.HTTPException):
                return False

        wait_for(lambda: all(map(ready, range(len(self.urls)))), "every controller to be ready")

    def verify(self) -> Json:
        """Checks the present ledger against the present plant, and returns it."""
        ledger = self.get("/v1/ledger")
        (self.folder / "ledger.json").write_text(json.dumps(ledger))
        (self.folder / "live-plant.json").write_text(json.dumps(self.get("/v1/plant")))
        run("verify", self.folder / "live-plant.json", self.folder / "ledger.json")
        return ledger

    def controller(self, index: int) -> Json:
        return self.manifest["controllers"][index]

    def agent(self, node: str) -> Json:
        return next(agent for agent in self.manifest["agents"] if node in agent["nodes"])

    def silence(self, node: str) -> None:
        """Fails a node and spares its agent. So a cluster needs only one, and a busy machine raises no false alarm."""
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(self.agent(node)["fault_socket"])
            connection.sendall(json.dumps({"op": "silence", "nodes": [node]}).encode() + b"\n")
            assert connection.recv(100) == b"ok\n"

    @staticmethod
    def kill(process: Json) -> None:
        """`process` is what controller() or agent() gives."""
        os.kill(process["pid"], signal.SIGKILL)
        wait_for(lambda: not alive(process["pid"]), "a killed process to end")

    def restart(self, process: Json, wipe: bool = False) -> int:
        """Runs its argv again, and notes the new pid in cluster.json."""
        if wipe:
            shutil.rmtree(process["data_dir"])
            os.mkdir(process["data_dir"], 0o700)
        with open(process["log"], "ab") as log:
            child = subprocess.Popen(process["argv"], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self._children.append(child)
        manifest = self.manifest
        for entry in manifest["controllers"] + manifest["agents"]:
            if entry["argv"] == process["argv"]:
                entry["pid"] = child.pid
        (self.dir / "cluster.json").write_text(json.dumps(manifest))
        return child.pid


class TestCase(unittest.TestCase):
    """Gives each test a folder, which is kept if it fails, and stops its clusters whatever happens."""

    def run(self, result: unittest.TestResult | None = None) -> unittest.TestResult | None:
        result = result or self.defaultTestResult()
        before = len(result.failures) + len(result.errors)
        with tempfile.TemporaryDirectory(prefix="hollowmere-test-") as folder:
            self.folder = Path(folder)
            super().run(result)
            if len(result.failures) + len(result.errors) > before:
                print(f"The files and logs of {self.id()} are in {shutil.move(folder, folder + '-failed')}")
        return result

    def start(self, layout: Json | Path | None = None, **options: Any) -> Cluster:
        return self.enterContext(Cluster(Path(tempfile.mkdtemp(dir=self.folder)), layout or plant(), **options))

    def assert_none_lost(self, cluster: Cluster, counts: Json, period_us: float = 10_000) -> None:
        """In the `counts` of a simulated chain, apart from what long stalls of the machine have cost."""
        if lost := counts["missed"]["lost"] + counts["missed"]["no_grant"]:
            self.assertLessEqual(lost, cluster.stalls.cycles_dropped(period_us), counts)

    def write(self, name: str, content: Any) -> Path:
        """Text goes as it is, anything else as JSON."""
        path = self.folder / name
        path.write_bytes((content if isinstance(content, str) else json.dumps(content)).encode())
        return path
