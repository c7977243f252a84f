"""A loaded cluster of real processes, and the failures that can be done to it."""
from __future__ import annotations

import argparse
import contextlib
import json
import os
import resource
import signal
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

sys.path[:0] = [str(Path(__file__).parents[2] / folder) for folder in ("tests/e2e", "bench")]
import bystander as bystander  # noqa: E402
import harness as harness  # noqa: E402
import outage as outage  # noqa: E402

Json = dict[str, Any]
BATCH = 1_000


def arguments(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("workload", type=Path, help="a folder with plant.json and scenario.jsonl")
    parser.add_argument("--how", choices=("stop", "kill", "socket"), default="stop",
                        help="SIGSTOP or SIGKILL where a process fails as a whole, or only the fault socket")
    parser.add_argument("--agents", type=int, help="as for `up`")
    parser.add_argument("--traffic", type=float, default=1.0, help="as for `up`")
    parser.add_argument("--cores", type=int, help="hold each controller to so many, and the agents to the others")
    parser.add_argument("--stages", type=int, help="split each chain's stage into so many")
    parser.add_argument("--seed", type=int, default=1)
    return parser


def events_of(options: argparse.Namespace) -> list[Json]:
    events = [json.loads(line) for line in (options.workload / "scenario.jsonl").read_text().splitlines()]
    for chain in (event["chain"] for event in events if options.stages and "chain" in event):
        stage = chain["stages"][0]
        chain["stages"] = [{**stage, "wcet_us": stage["wcet_us"] // options.stages}] * options.stages
    return events


def hold_to(pid: int, cores: list[int]) -> None:
    for task in Path(f"/proc/{pid}/task").iterdir():
        os.sched_setaffinity(int(task.name), cores)


@contextlib.contextmanager
def started(options: argparse.Namespace, plant: Json) -> Iterator[harness.Cluster]:
    harness.BINARY = str(options.binary.resolve())
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the cluster is stopped then too
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with (tempfile.TemporaryDirectory(prefix="hollowmere-failover-") as folder,
          harness.Cluster(Path(folder), plant, agents=options.agents, traffic=options.traffic) as cluster):
        if options.cores:
            bystander.hold_to_cores(cluster, options.cores)
            others = sorted(os.sched_getaffinity(0))[len(cluster.urls) * options.cores:]
            for process in [*cluster.manifest["agents"], {"pid": os.getpid()}]:
                hold_to(process["pid"], others)
        yield cluster


def load(cluster: harness.Cluster, chains: list[Json]) -> None:
    """Returns when all that were admitted run."""
    for first in range(0, len(chains), BATCH):
        cluster.call("POST", "/v1/changeovers", bystander.puts(chains[first:first + BATCH]))
    harness.wait_for(lambda: not any(cluster.get(f"/v1/chains?state={state}&limit=1")["chains"]
                                     for state in ("admitted", "displaced")), "the chains to run")


def parts_of(grant: Json, plant_links: dict[str, Json]) -> set[str]:
    links = [plant_links[hop["link"]] for hop in grant["hops"] if "link" in hop]
    return {link[key] for link in links for key in ("id", "a", "b")}


@dataclass
class Failure:
    nodes: list[str] = field(default_factory=list)
    links: list[str] = field(default_factory=list)
    controllers: list[str] = field(default_factory=list)  # "leader" or "follower"
    at: float = 0
    until: float = 0

    def __str__(self) -> str:
        parts = self.nodes + self.links or ["nothing"]
        return " and the ".join([parts[0] + (f" and {len(parts) - 1} more" if parts[1:] else ""), *self.controllers])


def hosted_by_agents(manifest: Json, plant: Json) -> list[set[str]]:
    """A device lives in the agent of its first switch."""
    hosted = [set(agent["nodes"]) for agent in manifest["agents"]]
    homes = {node: own for own in hosted for node in own}
    switches = {node["id"] for node in plant["nodes"] if node["kind"] == "switch"}
    for link in plant["links"]:
        for device, switch in ((link["a"], link["b"]), (link["b"], link["a"])):
            if device not in homes and switch in switches:
                homes[device] = homes[switch]
                homes[switch].add(device)
    return hosted


@contextlib.contextmanager
def inflicted(cluster: harness.Cluster, failure: Failure, how: str) -> Iterator[list[int]]:
    """Gives the controllers that still work, the leader first. Devices that die with a process join the failure."""
    manifest, leader, plant = cluster.manifest, cluster.leader(), json.loads(cluster.plant_file.read_text())
    working = sorted(range(len(manifest["controllers"])), key=lambda index: index != leader)
    signalled = [manifest["controllers"][working.pop(0 if role == "leader" else -1)] for role in failure.controllers]
    hosted, nodes = hosted_by_agents(manifest, plant), set(failure.nodes)
    ends = {link["id"]: link["a"] for link in plant["links"] if link["id"] in failure.links}
    told = []
    for agent, own in zip(manifest["agents"], hosted):
        named = {"nodes": sorted(own & nodes), "links": [link for link, end in ends.items() if end in own]}
        if how != "socket" and set(agent["nodes"]) <= nodes:
            signalled.append(agent)
            failure.nodes += sorted(own - nodes)
        elif any(named.values()):
            told.append((agent, named))
    failure.at = time.monotonic()
    for process in signalled:
        os.kill(process["pid"], signal.SIGKILL if how == "kill" else signal.SIGSTOP)
    try:
        for agent, named in told:
            outage.tell(agent, op="silence", **named)
        yield working
    finally:
        failure.until = time.monotonic()
        for process in signalled:
            if how == "kill":
                cluster.restart(process)
            else:
                os.kill(process["pid"], signal.SIGCONT)
        for agent, named in told:
            outage.tell(agent, op="restore", **named)
