#!/usr/bin/env python3
"""Measures what a long job costs another client of the same controller.

    bench/bystander.py [--cores 2] [JOB ...]

For each job it starts a cluster and fills it. The bystander then reads a chain or moves one, every 5 ms and without
waiting for earlier answers, so a stall counts for every request that it holds up. Its chains lie in a corner of the
plant that the job does not touch. The target is 50 ms at p99.
"""
from __future__ import annotations

import argparse
import asyncio
import json
import multiprocessing
import os
import resource
import socket
import sys
import tempfile
import time
import urllib.parse
from collections.abc import Callable
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[1] / "tests/e2e"))
from harness import Cluster, Json, run  # noqa: E402

EVERY_S = 0.005
OWN_CHAINS = 50
LONG_S = 600


@dataclass
class Site:
    cluster: Cluster
    plant: Json
    chains: list[Json]
    leader: int

    def command(self, *arguments: Any) -> str:
        done = self.cluster.cli(*arguments, "--endpoints", self.cluster.urls[self.leader], expect=None, timeout=LONG_S)
        return f"exit {done.returncode}"

    def post(self, path: str, body: Json) -> str:
        return f"status {self.cluster.request('POST', path, body, self.leader, timeout=LONG_S).status}"

    def file(self, content: Any) -> Path:
        path = self.cluster.folder / "input.json"
        path.write_text(json.dumps(content))
        return path

    def copies(self, count: int, **fields: Any) -> list[Json]:
        return [{**self.chains[i % len(self.chains)], "id": f"copy-{i}", **fields} for i in range(count)]

    def edge_nodes(self, count: int) -> list[str]:
        return [node["id"] for node in self.plant["nodes"] if node["kind"] == "edge"][:count]


def puts(chains: list[Json]) -> Json:
    return {"changes": [{"op": "put", "chain": chain} for chain in chains]}


def idle(_: Site) -> str:
    time.sleep(5)
    return ""


def stuck_drain(site: Site) -> str:
    outcome = site.command("drain", "--no-wait", *site.edge_nodes(80))
    time.sleep(8)
    return outcome


def backups(site: Site) -> str:
    return [site.command("backup", site.cluster.folder / f"backup-{i}") for i in range(10)][-1]


def add_camera(site: Site) -> str:
    switch = next(node["id"] for node in site.plant["nodes"] if node["kind"] == "switch")
    site.plant["nodes"].append({"id": "new-cam", "kind": "device"})
    site.plant["links"].append({"id": "to-new-cam", "a": "new-cam", "b": switch, "mbps": 1000})
    status = site.cluster.request("PUT", "/v1/plant", site.plant, site.leader).status
    time.sleep(3)
    return f"status {status}"


def deaf_watchers(site: Site) -> str:
    """They ask for the whole history, and read none of it."""
    address = urllib.parse.urlsplit(site.cluster.urls[site.leader])
    request = f"GET /v1/events?after=0 HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {site.cluster.token}\r\n\r\n"
    watchers = []
    for _ in range(5_000):
        watchers.append(socket.create_connection((address.hostname, address.port or 0)))
        watchers[-1].sendall(request.encode())
    time.sleep(10)
    for watcher in watchers:
        watcher.close()
    return ""


@dataclass
class Job:
    do: Callable[[Site], str]
    edge_nodes: int = 400
    full: bool = True  # of three-stage chains; otherwise two thirds full of plain ones
    hyperperiod_us: int = 10_000


JOBS = {
    "none": Job(idle),
    "dry-run": Job(lambda site: site.post("/v1/changeovers?dry_run=true", puts(site.copies(10_000)))),
    "changeover": Job(lambda site: site.post("/v1/changeovers", puts(site.copies(10_000)))),
    "stuck-drain": Job(stuck_drain),
    "watchers": Job(deaf_watchers, full=False),
    "plan": Job(lambda site: site.command("plan", "-f", site.file(site.copies(30_000, standby=True))), 4_000, False),
    "what-if": Job(lambda site: site.command("what-if", *site.edge_nodes(400)), 4_000),
    "drain": Job(lambda site: site.command("drain", *site.edge_nodes(400)), 4_000),
    "backup": Job(backups, 4_000),
    "camera": Job(add_camera, 4_000, False, 2_500_000),
}


def add_corner(plant: Json) -> None:
    """For the bystander: a camera, a PLC and an edge node on a switch of their own."""
    ends: Json = {"own-cam": {"kind": "device"}, "own-plc": {"kind": "device"},
                  "own-edge": {"kind": "edge", "lanes": 16}}
    plant["links"] += [{"id": f"to-{end}", "a": end, "b": "own-sw", "mbps": 10_000}
                       for end in [*ends, plant["nodes"][0]["id"]]]
    ends["own-sw"] = {"kind": "switch"}
    plant["nodes"] += [{"id": name, "zone": "own", **node} for name, node in ends.items()]


def workload(job: Job, folder: Path) -> tuple[Json, list[Json]]:
    count = job.edge_nodes * 25 // 2 if job.full else job.edge_nodes * 15 // 2
    run("generate", folder, "--edge-nodes", job.edge_nodes, "--chains", count, "--seconds", 0)
    plant = json.loads((folder / "plant.json").read_text())
    chains = [json.loads(line)["chain"] for line in (folder / "scenario.jsonl").read_text().splitlines()]
    for chain in chains if job.full else []:
        chain["stages"] = [{**chain["stages"][0], "wcet_us": chain["stages"][0]["wcet_us"] // 3}] * 3
    plant["hyperperiod_us"] = job.hyperperiod_us
    add_corner(plant)
    return plant, chains


def own_chain(turn: int) -> Json:
    """Each round over the ids changes the size, so that every put is planned."""
    return {"id": f"own-{turn % OWN_CHAINS}", "source": "own-cam", "sink": "own-plc", "deadline_us": 20_000,
            "bytes": 200 + turn // OWN_CHAINS % 1_000,
            "stages": [{"wcet_us": 100, "out_bytes": 64, "on": ["own-edge"]}]}


def spread(values: list[float]) -> list[float]:
    return [round(sorted(values)[int(share * (len(values) - 1))], 1) for share in (0.5, 0.99, 1)]


async def stand_by(url: str, token: str, pipe: Connection) -> Json:
    address = urllib.parse.urlsplit(url)
    spare: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
    waits: dict[str, list[float]] = {"GET": [], "PUT": []}
    failed = []

    async def ask(method: str, chain: Json) -> None:
        began = time.monotonic()
        reader, writer = spare.pop() if spare else await asyncio.open_connection(address.hostname, address.port)
        body = json.dumps(chain) if method == "PUT" else ""
        writer.write(f"{method} /v1/chains/{chain['id']} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n"
                     f"Content-Length: {len(body)}\r\n\r\n{body}".encode())
        head = (await reader.readuntil(b"\r\n\r\n")).decode()
        await reader.readexactly(int(head.split("Content-Length: ")[1].split()[0]))
        waits[method].append(1e3 * (time.monotonic() - began))
        if not head.startswith("HTTP/1.1 200"):
            failed.append(head.split()[1])
        spare.append((reader, writer))

    asked: list[asyncio.Task[None]] = []
    while not pipe.poll():
        asked.append(asyncio.create_task(ask(("GET", "PUT")[len(asked) % 2], own_chain(OWN_CHAINS + len(asked) // 2))))
        await asyncio.sleep(EVERY_S)
    await asyncio.gather(*asked)
    return {"failed": len(failed), **{method: spread(ms) for method, ms in waits.items()}}


def bystander(url: str, token: str, pipe: Connection) -> None:
    pipe.send(asyncio.run(stand_by(url, token, pipe)))


def peak_mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def measure(job: Job, cores: int | None, folder: Path) -> Json:
    plant, chains = workload(job, folder)
    with Cluster(folder, plant, agents=8, traffic=0.001) as cluster:
        if cores:
            hold_to_cores(cluster, cores)
        everything = [*map(own_chain, range(OWN_CHAINS)), *chains]
        for first in range(0, len(everything), 1_000):
            cluster.call("POST", "/v1/changeovers", puts(everything[first:first + 1_000]))
        time.sleep(2)
        site = Site(cluster, plant, chains, cluster.leader())
        ours, theirs = multiprocessing.Pipe()
        process = multiprocessing.Process(target=bystander, args=(cluster.urls[site.leader], cluster.token, theirs))
        process.start()
        began = time.monotonic()
        try:
            outcome = job.do(site)
        finally:
            ours.send("stop")
        took = time.monotonic() - began
        waits = ours.recv()
        process.join()
        return {"outcome": outcome, "seconds": round(took, 1), **waits,
                "peak_mib": peak_mib(cluster.manifest["controllers"][site.leader]["pid"])}


def hold_to_cores(cluster: Cluster, cores: int) -> None:
    """Restarts each controller on cores of its own, so that it also fits its threads to them."""
    allowed = sorted(os.sched_getaffinity(0))
    for index in range(len(cluster.urls)):
        cluster.kill(cluster.controller(index))
        os.sched_setaffinity(0, allowed[index * cores:(index + 1) * cores])
        cluster.restart(cluster.controller(index))
        os.sched_setaffinity(0, allowed)
        cluster.wait_ready()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("jobs", nargs="*", metavar="JOB", help=f"any of {', '.join(JOBS)}; default: all")
    parser.add_argument("--cores", type=int, help="for each controller")
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    print("GET and PUT: p50, p99 and the longest, in ms")
    for name in arguments.jobs or JOBS:
        with tempfile.TemporaryDirectory() as folder:
            print(name, json.dumps(measure(JOBS[name], arguments.cores, Path(folder))), flush=True)


if __name__ == "__main__":
    main()
