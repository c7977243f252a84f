"""Real controllers with TLS and a swarm of agents, on fixed ports of a loopback that is theirs alone."""
from __future__ import annotations

import argparse
import http.client
import json
import os
import random
import shutil
import ssl
import subprocess
import time
import zlib
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from narrows import Narrows
from rig import Json, Workload, harness
from swarm import CONNECTIONS, DIALS, ORDER, RUN, TABLES, Swarm, spawn

CLUSTER_PORT, API_PORT = 7500, 7600


class Deployment:
    swarm: Swarm
    narrows: Narrows | None = None

    def __init__(self, options: argparse.Namespace, workload: Workload, doomed: Iterable[str]):
        """The nodes that `doomed` picks have an agent each, also where the others share theirs."""
        self.options, self.workload = options, workload
        self.plant = workload.plant()
        self.puts = [event for event in workload.events() if event["at_ms"] == 0]
        self.kinds: dict[str, str] = {node["id"]: node["kind"] for node in self.plant["nodes"]}
        self.machines = self.machines_by_switch()
        self.groups = self.share_out({node for what in doomed for node in self.pick(what)})
        self.certs: Path = options.dir / "certs" / f"{len(self.groups)}-{zlib.crc32(str(self.groups).encode())}"
        self.folder: Path = options.dir / "run"
        self.members = ",".join(f"127.0.0.1:{CLUSTER_PORT + index}" for index in range(options.controllers))
        self.environment = os.environ | {
            "HOLLOWMERE_CREDENTIALS": str(self.certs / "client"),
            "HOLLOWMERE_ENDPOINTS": ",".join(f"https://127.0.0.1:{API_PORT + i}" for i in range(options.controllers))}
        self.controllers: dict[int, subprocess.Popen[bytes]] = {}

    def machines_by_switch(self) -> list[str]:
        switch_of: dict[str, str] = {}
        for link in self.plant["links"]:
            for near, far in ((link["a"], link["b"]), (link["b"], link["a"])):
                if self.kinds[near] != "switch":
                    switch_of.setdefault(near, far)
        passive = {node["id"] for node in self.plant["nodes"] if node.get("passive")}
        machines = [node["id"] for node in self.plant["nodes"] if node["id"] not in passive and "host" not in node
                    and (node["kind"] != "device" or switch_of[node["id"]] in passive)]
        return sorted(machines, key=lambda node: (switch_of.get(node, node), node in switch_of))

    def share_out(self, alone: set[str]) -> list[list[str]]:
        if not self.options.agents:
            return [[node] for node in self.machines]
        rest = [node for node in self.machines if node not in alone]
        count = min(max(self.options.agents - len(alone), 200), len(rest))
        return ([rest[len(rest) * agent // count:len(rest) * (agent + 1) // count] for agent in range(count)]
                + [[node] for node in sorted(alone)])

    def pick(self, what: str) -> list[str]:
        """`edges=N` at random, `hall=PREFIX` for its edge nodes, `power=PREFIX` for its switches too, or `node=ID`.
        The last three take several, joined by +."""
        how, _, which = what.partition("=")
        edges = [node for node in self.machines if self.kinds[node] == "edge"]
        if how == "edges":
            return random.Random(which).sample(edges, int(which))
        if how == "node":
            return which.split("+")
        prefixes = tuple(prefix + "-" for prefix in which.split("+"))
        return [node for node in {"hall": edges, "power": self.machines}[how] if node.startswith(prefixes)]

    def start(self) -> None:
        """Returns when the controllers are ready. The agents are still off."""
        if not (self.certs / "client").exists():
            self.certs.parent.mkdir(exist_ok=True)
            shared = [f"--agent={group[0]}={','.join(group)}" for group in self.groups if len(group) > 1]
            five = ",".join(f"127.0.0.1:{CLUSTER_PORT + index}" for index in range(5))
            self.cli("certs", "--dir", self.certs, "--controllers", five, "--plant", self.workload.plant_file, *shared,
                     timeout=900)
        shutil.rmtree(self.folder, ignore_errors=True)
        self.folder.mkdir()
        self.tls = ssl.create_default_context(cafile=self.certs / "client/ca.pem")
        self.headers = {"Authorization": "Bearer " + (self.certs / "client/token").read_text().strip()}
        if self.options.narrows:
            self.narrows = Narrows(self.folder, range(CLUSTER_PORT, CLUSTER_PORT + self.options.controllers),
                                   self.options.narrows, self.options.narrows_cores)
        self.cli("init", "--data-dir", self.folder / "c0", "--plant", self.workload.plant_file)
        for index in range(self.options.controllers):
            self.start_controller(index)
        self.swarm = Swarm(self.folder, {self.certs / f"agent-{group[0]}": group for group in self.groups},
                           self.members, kind="full" if self.options.full else "light",
                           processes=self.options.processes, traffic=self.options.traffic,
                           cores=self.options.swarm_cores)
        harness.wait_for(lambda: all(self.swarm.pids()), "the swarm")
        harness.wait_for(lambda: all(map(self.is_ready, self.controllers)), "the controllers")

    def stop(self) -> None:
        others = (getattr(self, "swarm", None), self.narrows)
        for process in [*self.controllers.values(), *(other.process for other in others if other)]:
            process.kill()
            process.wait()

    def start_controller(self, index: int) -> None:
        cores = self.options.controller_cores.split("/")
        self.controllers[index] = spawn(
            self.folder / f"c{index}.log", cores[index % len(cores)], harness.BINARY, "controller", "--data-dir",
            self.folder / f"c{index}", "--credentials", self.certs / f"controller-{index}", "--controllers",
            self.members, "--index", index, "--api", f"127.0.0.1:{API_PORT + index}", "--planners",
            self.options.planners)

    def live(self) -> list[int]:
        return [index for index, process in self.controllers.items() if process.poll() is None]

    def pids(self) -> list[int]:
        return [self.controllers[index].pid for index in self.live()]

    def cli(self, *words: Any, **options: Any) -> subprocess.CompletedProcess[str]:
        return harness.run(*words, env=self.environment, **options)

    def replay(self, events: Iterable[Json]) -> Any:
        lines = "\n".join(map(json.dumps, events))
        report = json.loads(self.cli("replay", "-", "-o", "json", stdin=lines, expect=None).stdout)
        if "load" not in report:
            raise SystemExit(f"replay failed: {report}")
        return report

    def connect(self, index: int, timeout: float = 20) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection("127.0.0.1", API_PORT + index, context=self.tls, timeout=timeout)

    def call(self, index: int, path: str, method: str = "GET", timeout: float = 20) -> tuple[int, bytes]:
        """The status is 0 if no answer comes."""
        connection = self.connect(index, timeout)
        try:
            connection.request(method, path, headers=self.headers)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            connection.close()

    def is_ready(self, index: int) -> bool:
        return self.call(index, "/healthz?ready=true")[0] == 200

    def get(self, path: str) -> Any:
        def answer() -> bytes | None:
            answers = (self.call(index, path) for index in self.live())
            return next((body for status, body in answers if status == 200), None)

        return json.loads(harness.wait_for(answer, path))

    def summary(self) -> Json:
        cluster = self.get("/v1/cluster")
        return {"leader": cluster["leader"], "term": cluster["term"], "chains": cluster["chains"],
                "subscribers": [one["agents"] for one in cluster["controllers"]],
                "parts": Counter(part.get("health") or part.get("condition") for part in cluster["parts"]),
                **{name: cluster["counters"][name] for name in ("displaced", "revoked", "false_alarms")}}

    def watch_connecting(self, began: float, patience_s: float, tables_before: list[int] | None = None) -> Json:
        """Seconds until all running agents have a connection, a new table, and a connection to every controller."""
        before = tables_before or [0] * self.swarm.size
        running = [agent for agent, order in enumerate(self.swarm.column(ORDER)) if order == RUN]
        to_all = sum(1 << index for index in self.live())
        dials = sum(self.swarm.column(DIALS))
        marks: Json = {}
        while len(marks) < 3 and time.monotonic() - began < patience_s:
            connections, tables = self.swarm.column(CONNECTIONS), self.swarm.column(TABLES)
            for name, is_reached in (("one_connection_s", all(connections[agent] for agent in running)),
                                     ("table_s", all(tables[agent] > before[agent] for agent in running)),
                                     ("all_connections_s", all(connections[agent] == to_all for agent in running))):
                if is_reached:
                    marks.setdefault(name, round(time.monotonic() - began, 2))
            time.sleep(0.05)
        return marks | {"connections": sum(map(int.bit_count, self.swarm.column(CONNECTIONS))),
                        "dials": sum(self.swarm.column(DIALS)) - dials}
