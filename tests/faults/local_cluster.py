"""A cluster on this machine, started with `up`, and the ways to hurt its processes. It knows only cluster.json."""
import json
import os
import select
import signal
import socket
import subprocess
from pathlib import Path

from endpoint import Access, wait_for
from port_claims import claim_ports

BINARY = os.path.abspath(os.environ.get("HOLLOWMERE", Path(__file__).parents[2] / "build/bin/hollowmere"))


def preloading(name):
    """The loader splits its variable at spaces, so it gets the folder and the name apart."""
    library = Path(BINARY).with_name(name).resolve(strict=True)
    return {"LD_LIBRARY_PATH": str(library.parent), "LD_PRELOAD": library.name}


class Process:
    """Held by a pidfd, so that no signal can reach a later process with the same number."""

    def __init__(self, entry, name, environment):
        self.entry, self.name, self._environment = entry, name, environment
        self.pid = entry["pid"]
        self._handle = os.pidfd_open(self.pid)
        self._child = None

    def has_exited(self, within=0):
        return bool(select.select([self._handle], [], [], within)[0])

    def send(self, number):
        try:
            signal.pidfd_send_signal(self._handle, number)
        except ProcessLookupError:
            pass  # Whoever heals the fault finds out that it had died.

    def end(self, number=signal.SIGKILL):
        self.send(number)
        self.send(signal.SIGCONT)
        if not self.has_exited(within=30):
            self.send(signal.SIGKILL)
        if self._child:
            self._child.wait()

    def start(self, **variables):
        os.close(self._handle)
        with open(self.entry["log"], "ab") as log:
            self._child = subprocess.Popen(self.entry["argv"], stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                           env=self._environment | variables)
        self.pid = self._child.pid
        self._handle = os.pidfd_open(self.pid)

    def ask(self, line):
        """Sends one line to the process's fault socket, waiting for one that has just been started."""
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(30)
            if not wait_for(lambda: connection.connect_ex(self.entry["fault_socket"]) == 0, 30):
                raise RuntimeError(f"{self.name} has no fault socket")
            connection.sendall(line.encode() + b"\n")
            with connection.makefile() as answers:
                return answers.readline().strip()

    def command(self, line):
        if (answer := self.ask(line)) != "ok":
            raise RuntimeError(f"{self.name} answered {line!r} with {answer!r}")

    def close(self):
        self.end(signal.SIGTERM)
        os.close(self._handle)


class LocalCluster:
    def __init__(self, folder, plant, controllers=3, tls=True, restless_clocks=False):
        self.folder = Path(folder).resolve()
        self.folder.mkdir(parents=True, exist_ok=True)
        (self.folder / "plant.json").write_text(json.dumps(plant))
        environment = dict(os.environ)
        if restless_clocks:
            environment.update(preloading("restless_clock.so"))
        hosts = sum(node["kind"] != "device" for node in plant["nodes"])
        subprocess.run([BINARY, "up", self.folder / "plant.json", "--dir", self.folder / "cluster", "--controllers",
                        str(controllers), "--agents", str(hosts), *["--tls"] * tls],
                       check=True, stdout=subprocess.DEVNULL, env=environment)
        claim_ports(self.folder / "cluster")
        self.description = json.loads((self.folder / "cluster/cluster.json").read_text())
        self.access = Access([entry["url"] for entry in self.description["controllers"]], self.description["token"],
                             self.description.get("ca"))
        self.controllers = [Process(entry, f"controller-{index}", environment)
                            for index, entry in enumerate(self.description["controllers"])]
        self.agents = [Process(entry, f"agent-{entry['nodes'][0]}", environment)
                       for entry in self.description["agents"]]

    def agent_of(self, node):
        return next(agent for agent in self.agents if node in agent.entry["nodes"])

    def ask(self, index, path):
        endpoint = self.access.endpoint(index)
        try:
            return endpoint.call("GET", path, timeout=2)
        finally:
            endpoint.close()

    def leader(self):
        """The one that says so of itself, if any."""
        for index in range(len(self.controllers)):
            reply = self.ask(index, "/v1/cluster")
            if reply.code == 200 and reply.body["leader"] == index:
                return index
        return None

    def controller_of(self, node, asked=0):
        """The one that the node's agent subscribes to, if any."""
        agents = (self.ask(asked, "/v1/cluster").body or {}).get("agents", [])
        return next((agent.get("controller") for agent in agents if agent["node"] == node), None)

    def idle_controllers(self):
        """Those that cannot serve a linearizable read, or are still in quarantine."""
        return [index for index in range(len(self.controllers)) if self.ask(index, "/healthz?ready=true").code != 200
                or self.ask(index, "/v1/chains/never").code != 404]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.agents + self.controllers:
            process.close()
