"""Spreads a plant's agents over many machines, for measuring a cluster at scale.

    machines.py prepare PLANT DIR --controllers H,H,H --hosts H,H,... --agents 1000    once; then copy DIR everywhere
    machines.py split SCENARIO DIR --clients 4                                         for `hollowmere replay --start`
    machines.py controller DIR HOST --data FOLDER --logs FOLDER [--init]               on each controller's machine
    machines.py agents DIR HOST --logs FOLDER                                          on each of the other machines
    machines.py pause DIR HOST --logs FOLDER --start TIME --faults FAULT...            everywhere, for machines_watch.py

A FAULT is SECONDS:HOST,HOST,... and a host may be `leader`. The seconds count from TIME, as `date +%s` gives it.

Clients take DIR/certs/client as their credentials. The binary is $HOLLOWMERE, or build/bin/hollowmere.
"""
import argparse
import json
import os
import shutil
import signal
import subprocess
import zlib
from collections import Counter, defaultdict
from itertools import accumulate
from pathlib import Path
from typing import Any

from machines_site import BINARY, PAUSE_S, Site, fault, sleep_until

FIRST_AGENT_PORT = 7500


def share_out(plant: dict[str, Any], count: int) -> list[list[str]]:
    """Runs of the plant's own order, with about as many links each."""
    work = {node["id"]: 0.0 for node in plant["nodes"] if node["kind"] != "device"}
    for link in plant["links"]:
        for end in (link["a"], link["b"]):
            if end in work:
                work[end] += 1
    total, done = sum(work.values()), 0.0
    groups: list[list[str]] = [[] for _ in range(count)]
    for node, links in work.items():
        groups[min(int(done / total * count), count - 1)].append(node)
        done += links
    groups = [group for group in groups if group]
    while len(groups) < min(count, len(work)):
        longest = max(range(len(groups)), key=lambda index: len(groups[index]))
        half = len(groups[longest]) // 2
        groups[longest:longest + 1] = [groups[longest][:half], groups[longest][half:]]
    return groups


def place(plant: dict[str, Any], groups: list[list[str]], hosts: list[str]) -> list[str]:
    """A host for each agent, in runs with about as much work each. A wake-up costs as much as two neighbours."""
    agent_of = {node: index for index, nodes in enumerate(groups) for node in nodes}
    pairs = {frozenset((agent_of[link["a"]], agent_of[link["b"]])) for link in plant["links"]
             if link["a"] in agent_of and link["b"] in agent_of}
    neighbours = Counter(agent for pair in pairs if len(pair) == 2 for agent in pair)
    done = list(accumulate((2 + neighbours[index] for index in range(len(groups))), initial=0))
    return [hosts[before * len(hosts) // done[-1]] for before in done[:-1]] if len(hosts) < len(groups) else hosts


def prepare(options: argparse.Namespace) -> None:
    options.dir.mkdir(parents=True)
    shutil.copy(options.plant, options.dir / "plant.json")
    plant = json.loads(options.plant.read_text(encoding="utf-8"))
    groups = share_out(plant, options.agents)
    hosts = place(plant, groups, options.hosts.split(","))
    agents = [{"name": f"g{index}", "host": hosts[index], "nodes": nodes} for index, nodes in enumerate(groups)]
    (options.dir / "layout.json").write_text(json.dumps({"controllers": options.controllers, "agents": agents}))
    subprocess.run([BINARY, "certs", "--dir", options.dir / "certs", "--controllers", options.controllers, "--agent",
                    *(f"g{index}={','.join(nodes)}" for index, nodes in enumerate(groups))], check=True)


def split(options: argparse.Namespace) -> None:
    """Writes DIR/load.jsonl, and DIR/client-N.jsonl with the later events of a share of the chains."""
    lines = defaultdict(list)
    for line in options.scenario.read_text(encoding="utf-8").splitlines():
        event = json.loads(line)
        if options.protection and "chain" in event:
            event["chain"]["protection"] = options.protection
        client = zlib.crc32(event.get("chain", event)["id"].encode()) % options.clients
        lines[f"client-{client}" if event["at_ms"] else "load"].append(json.dumps(event) + "\n")
    for name, own in lines.items():
        (options.dir / f"{name}.jsonl").write_text("".join(own), encoding="utf-8")


def launch(options: argparse.Namespace, name: str, *arguments: str) -> None:
    credentials = options.dir / "certs" / name
    for secret in credentials.iterdir():
        secret.chmod(0o600)  # a copy may have lost this
    with open(options.logs / f"{name}.log", "ab") as log:
        process = subprocess.Popen([BINARY, *arguments, "--credentials", credentials], stdin=subprocess.DEVNULL,
                                   stdout=log, stderr=log)
    (options.logs / f"{name}.pid").write_text(str(process.pid))


def controller(options: argparse.Namespace) -> None:
    controllers = json.loads((options.dir / "layout.json").read_text())["controllers"]
    index = controllers.split(",").index(options.host)
    if options.init:
        subprocess.run([BINARY, "init", "--data-dir", options.data, "--plant", options.dir / "plant.json"], check=True)
    launch(options, f"controller-{index}", "controller", "--data-dir", options.data, "--index", str(index),
           "--controllers", controllers, "--listen", "0.0.0.0", "--api", "0.0.0.0")


def agents(options: argparse.Namespace) -> None:
    layout = json.loads((options.dir / "layout.json").read_text())
    own = [agent for agent in layout["agents"] if agent["host"] == options.host]
    for port, agent in enumerate(own, FIRST_AGENT_PORT):
        launch(options, f"agent-{agent['name']}", "agent", "--controllers", layout["controllers"],
               "--listen", f"{options.host}:{port}", "--traffic", options.traffic, "--nodes", *agent["nodes"])


def pause(options: argparse.Namespace) -> None:
    """Stops all that was launched here, at the same moment as on the fault's other hosts. No socket closes."""
    site = Site(options.dir)
    own = site.controllers.index(options.host) if options.host in site.controllers else None
    pids = [int(file.read_text()) for file in options.logs.glob("*.pid")]
    for seconds, hosts in options.faults:
        sleep_until(options.start + seconds - 0.5)
        if options.host in hosts or ("leader" in hosts and own is not None
                                     and site.get("/v1/cluster", own)["leader"] == own):
            for delay, action in ((0, signal.SIGSTOP), (PAUSE_S, signal.SIGCONT)):
                sleep_until(options.start + seconds + delay)
                for pid in pids:
                    os.kill(pid, action)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    sub = {run: commands.add_parser(run.__name__) for run in (prepare, split, controller, agents, pause)}
    sub[prepare].add_argument("plant", type=Path)
    sub[split].add_argument("scenario", type=Path)
    sub[split].add_argument("--clients", type=int, default=1)
    sub[split].add_argument("--protection", help="for every chain")
    for run, command in sub.items():
        command.set_defaults(run=run)
        command.add_argument("dir", type=Path)
    sub[prepare].add_argument("--controllers", required=True)
    sub[prepare].add_argument("--hosts", required=True)
    sub[prepare].add_argument("--agents", type=int, required=True)
    for run in (controller, agents, pause):
        sub[run].add_argument("host")
        sub[run].add_argument("--logs", type=Path, required=True)
    sub[controller].add_argument("--data", required=True)
    sub[controller].add_argument("--init", action="store_true", help="create the cluster here first")
    sub[agents].add_argument("--traffic", default="1.0")
    sub[pause].add_argument("--start", type=float, required=True)
    sub[pause].add_argument("--faults", type=fault, nargs="*", required=True)
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
