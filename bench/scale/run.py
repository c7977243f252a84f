#!/usr/bin/env python3
"""Measures speed and scale on one machine, and prints a line of JSON for each figure.

    bench/scale/run.py one-client saturation

Every run of `bench` or `replay` checks its ledger. The rows that compare with etcd need what etcd.py names.
"""
from __future__ import annotations

import argparse
import json
import multiprocessing
import os
import random
import signal
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from datetime import datetime
from functools import cached_property
from operator import itemgetter
from pathlib import Path
from typing import Any

import etcd
from rig import Json, Workload, agents_cores, bench, controllers_in, cpu_percent, favoured, harness, rate_of, restart_s

Figures = Iterator[Json]
CLIENTS = 1024
LOADS = [256, 1024, 2048, 4096]
# Each chain takes a revision when it is admitted and one when it runs, and false alarms may take some more.
SITE_LOADED = 2 * 75_000 + 20_000


class Rows:
    def __init__(self, arguments: argparse.Namespace, folder: Path):
        self.arguments = arguments
        self.folder = folder

    def generate(self, name: str, given: Path | None, *options: Any) -> Workload:
        if given is None:
            harness.run("generate", self.folder / name, *options)
        return Workload(given or self.folder / name)

    @cached_property
    def works(self) -> Workload:
        return self.generate("works", self.arguments.works)

    @cached_property
    def site(self) -> Workload:
        return self.generate("site", self.arguments.site, "--edge-nodes", 10_000, "--seconds", 10,
                             "--changes-per-second", 20_000)

    def saturate(self, *options: Any) -> Json:
        with bench("rate", self.site, "--clients", CLIENTS, "--duration", "8s", *options) as running:
            return rate_of(running.result("rate"))

    def start_site(self, agents: int) -> harness.Cluster:
        return harness.Cluster(Path(tempfile.mkdtemp(dir=self.folder)), self.site.plant_file, 3, agents, 0.01)

    def one_client(self) -> Figures:
        """With few agents the machine is as idle as it is for etcd. The second run has every frame flowing."""
        yield {"etcd": etcd.run([1], 4)[0]}
        thin = ["--agents", "8", "--traffic", "0.01"]
        for options in (thin, list[str]()):
            with bench("waits", self.works, *options) as running:
                report = running.result("waits")
            yield {key: report[key] for key in ("agents", "traffic", "failed_checks")} | {
                until: report[f"until_{until}"]["admitted_ms"] for until in ("admitted", "running")}

    def saturation(self) -> Figures:
        """Each side gets the same loads, and counts with its best."""
        yield {"etcd": max(etcd.run(LOADS, 4), key=itemgetter("per_second"))}
        for clients in LOADS:
            with bench("rate", self.site, "--clients", clients, "--duration", "8s") as running:
                used = cpu_percent(controllers_in(running.under_load(SITE_LOADED)), 5)
                yield {"clients": clients} | rate_of(running.result("rate")) | {"cpu_percent": used}

    def threads(self) -> Figures:
        for planners in (0, 1, 2, 4, 8):
            yield {"planners": planners} | self.saturate("--planners", planners)

    def controllers(self) -> Figures:
        for count in (1, 3, 5):
            yield {"controllers": count} | self.saturate("--controllers", count)

    def replay_site(self, faults: list[Json]) -> Figures:
        with self.start_site(self.arguments.agents) as cluster, favoured():
            report = cluster.replay(sorted(self.site.events() + faults, key=itemgetter("at_ms")))
            yield {key: report[key] for key in ("changes", "waits_ms", "faults", "false_alarms")} | {
                "delivery": report["delivery"]["healthy_paths"], "agents": self.arguments.agents,
                "verified_chains": len(cluster.verify()["chains"])}

    def burst(self) -> Figures:
        yield from self.replay_site([])

    def burst_with_faults(self) -> Figures:
        edges = [node["id"] for node in self.site.plant()["nodes"] if node["kind"] == "edge"]
        yield from self.replay_site([{"at_ms": 4000, "op": "fail", "how": "pause", "controllers": ["leader"],
                                      "nodes": random.Random(1).sample(edges, 100)}])

    def starved(self) -> Figures:
        """In the burst, one follower stalls and 300 edge nodes fall silent, while the other has two cores."""
        edges = [node["id"] for node in self.site.plant()["nodes"] if node["kind"] == "edge"]
        events = self.site.events()
        with self.start_site(self.arguments.agents) as cluster, favoured():
            cluster.replay([event for event in events if event["at_ms"] == 0])
            time.sleep(10)  # the agents spread out
            leader = cluster.cli_json("status", expect=None)["leader"]
            stalled, starved = (index for index in range(3) if index != leader)
            for task in Path(f"/proc/{cluster.manifest['controllers'][starved]['pid']}/task").iterdir():
                os.sched_setaffinity(int(task.name), sorted(os.sched_getaffinity(0))[-2:])
            faults = [{"at_ms": 4000, "op": "fail", "how": "pause", "controllers": [stalled],
                       "nodes": random.Random(1).sample(edges, 300)},
                      {"at_ms": 7000, "op": "restore", "controllers": ["all"]}]
            burst = [event for event in events if event["at_ms"] > 0]
            report = cluster.replay(sorted(burst + faults, key=itemgetter("at_ms")))
            verdicts = events_in(Path(cluster.manifest["controllers"][leader]["log"]), "verdict")
            commits = sorted(line["commit_us"] for line in verdicts if line["condition"] == "failed")
            # The replay times a repair by its event stream, which may come from the starved controller.
            metrics = controllers_in(cluster.dir / "cluster.json")[leader].send("GET", "/metrics").decode().splitlines()
            yield {key: report[key] for key in ("changes", "waits_ms", "faults", "false_alarms")} | {
                "in_the_ledger": [line for line in metrics if "replacement_duration_seconds_bucket" in line][-4:],
                "median_commit_of_a_verdict_us": commits[len(commits) // 2]}

    def herd(self) -> Figures:
        """With TLS, a minority of followers stall for 3 s, and all their agents look for another controller."""
        for count in (3, 5):
            folder = self.folder / f"herd-{count}"
            with harness.Cluster(folder, self.site.plant_file, count, self.arguments.agents, 0.01, tls=True) as cluster:
                cluster.replay([event for event in self.site.events() if event["at_ms"] == 0])
                time.sleep(15)  # the agents spread out
                leader, manifest = cluster.cli_json("status", expect=None)["leader"], cluster.manifest
                followers = [one["pid"] for index, one in enumerate(manifest["controllers"]) if index != leader]
                began = time.time()
                for pid in followers[:count // 2]:
                    os.kill(pid, signal.SIGSTOP)
                time.sleep(3)
                homes = [since(began, agent, "agent") for agent in manifest["agents"]]
                waits = sorted(time_of(lines[0]) - began for lines in homes if lines)
                verdicts = [line for one in manifest["controllers"] for line in since(began, one, "verdict")]
                for pid in followers:
                    os.kill(pid, signal.SIGCONT)
                yield {"controllers": count, "agents_moved": len(waits),
                       "p50_ms": round(1e3 * waits[len(waits) // 2]), "longest_ms": round(1e3 * waits[-1]),
                       "verdicts": Counter(line["condition"] for line in verdicts)}

    def frames(self) -> Figures:
        """What the agents spend with no chain, and then on each frame."""
        for name, workload, agents, traffic in (("works", self.works, None, 1.0),
                                                ("site", self.site, self.arguments.agents, 0.3)):
            with harness.Cluster(self.folder / f"frames-{name}", workload.plant_file, 3, agents, traffic) as cluster:
                time.sleep(3)
                idle = agents_cores(cluster, 3)
                cluster.replay([event for event in workload.events() if event["at_ms"] == 0])
                busy = agents_cores(cluster, 3)
                periods = {chain["id"]: chain["spec"].get("period_us", 10_000) for chain in cluster.verify()["chains"]}
                frames = sum(1e6 / periods[chain] for chain in cluster.delivery())
                yield {"plant": name, "agents": len(cluster.manifest["agents"]), "traffic": traffic,
                       "idle_cores": round(idle, 2), "cores": round(busy, 2), "frames_per_second": round(frames),
                       "us_per_frame": round(1e6 * (busy - idle) / frames, 2)}

    def hot_link(self) -> Figures:
        """The same chains, either all over one backbone link or spread over sixteen."""
        for used in (16, 1):
            with bench("rate", backbones(self.folder / f"backbones-{used}", used), "--clients", 512) as running:
                members = controllers_in(running.under_load(12_000))
                time.sleep(3)
                counters = [member.cluster()["counters"] for member in members]
                yield {"backbone_links": used} | rate_of(running.result("rate")) | {
                    name: sum(one[name] for one in counters) for name in ("plans", "lost_races")}

    def restart(self) -> Figures:
        """Once with only the load, and once after the burst, which fills the remembered keys."""
        events = self.site.events()
        with self.start_site(32) as cluster:
            for later in (False, True):
                report = cluster.replay([event for event in events if (event["at_ms"] > 0) == later])
                decided = restart_s(cluster)
                began = time.monotonic() - decided
                cluster.wait_ready()
                yield {"after_burst": later, "load": report["load"], "first_decision_s": round(decided, 2),
                       "all_ready_s": round(time.monotonic() - began, 2), "chains": len(cluster.verify()["chains"])}

    def soak(self) -> Figures:
        seconds = self.arguments.soak_seconds
        with bench("rate", self.site, "--clients", 2 * CLIENTS, "--duration", f"{seconds}s") as running:
            members = controllers_in(running.under_load(SITE_LOADED))
            began = time.monotonic()
            for tenth in range(1, 11):
                memory, disk = [], []
                while time.monotonic() < began + tenth * (seconds - 1) / 10:
                    memory += [member.memory_mib() for member in members]
                    disk += [member.disk_mib() for member in members]
                    time.sleep(0.2)
                roles = [line for member in members for line in events_in(member.log, "role_changed")]
                yield {"tenth": tenth, "most_memory_mib": max(memory), "most_disk_mib": max(disk),
                       "term": max(role["term"] for role in roles)}
            report = running.result("rate")
            yield rate_of(report) | {"changes": report["saturation"]["decided_ms"]["count"]}

    def stalls(self) -> Figures:
        """The longest wait of a decision during each snapshot and each read of the ledger, and in each other second."""
        with bench("rate", self.site, "--clients", 32, "--duration", "42s") as running:
            manifest = running.under_load(SITE_LOADED)
            with multiprocessing.Pool(1) as pool:
                probing = pool.apply_async(probe, (manifest, 40))
                members, reads = controllers_in(manifest), []
                for _ in range(4):
                    time.sleep(8)
                    began = time.time()
                    members[0].send("GET", "/v1/ledger")
                    reads.append((began, time.time()))
                waits = probing.get()
            snapshots = [span for member in members for span in snapshots_in(member.log)]
            seconds = [(waits[0][0] + at, waits[0][0] + at + 1) for at in range(40)]
            quiet = [(a, b) for a, b in seconds if all(b < start or a > end for start, end in reads + snapshots)]
            yield {name: sorted(round(1e3 * max(within), 1) for start, end in spans
                                if (within := [wait for at, wait in waits if start - wait <= at <= end]))
                   for name, spans in (("snapshots_ms", snapshots), ("reads_ms", reads), ("otherwise_ms", quiet))}
            yield rate_of(running.result("rate"))

    def agents(self) -> Figures:
        """What each controller spends on an idle site."""
        for count in (10, self.arguments.agents):
            with self.start_site(count) as cluster:
                time.sleep(10)  # the first leader hands its agents to the followers
                members = controllers_in(cluster.dir / "cluster.json")
                used = cpu_percent(members, 10)
                seen = members[0].cluster()
                yield {"agents": count, "leader": seen["leader"],
                       "hosted": [one["agents"] for one in seen["controllers"]],
                       "cpu_percent": used}

    def commands(self) -> Figures:
        for name, workload, agents in (("works", self.works, None), ("site", self.site, 32)):
            load = [event for event in workload.events() if event["at_ms"] == 0]
            cluster = harness.Cluster(self.folder / f"commands-{name}", workload.plant_file, 3, agents, 0.01)
            times: Json = {"plant": name, "up": timed(cluster.up)}
            try:
                cluster.replay(load)
                times |= time_commands(cluster, workload, load)
                times |= {"down": timed(cluster.down), "up again": timed(cluster.up)}
            finally:
                cluster.down()
            yield times


def timed(action: Callable[[], Any]) -> float:
    began = time.monotonic()
    action()
    return round(time.monotonic() - began, 3)


def time_commands(cluster: harness.Cluster, workload: Workload, load: list[Json]) -> Json:
    """In seconds."""
    ledger, backup, moves = (cluster.folder / name for name in ("ledger.json", "backup", "moves.json"))
    chain = load[0]["chain"]["id"]
    node = harness.edge_nodes(cluster.status(chain))[0]
    cluster.verify()
    backup.write_bytes(cluster.get("/v1/backup"))
    moves.write_text(json.dumps([event["chain"] | {"bytes": 1000} for event in load[:1000]]))
    remote: dict[str, list[Any]] = {
        "status": [], "get": [], "explain": [chain], "what-if": [node], "plan": ["-f", moves], "apply": ["-f", moves],
        "drain": [node], "retire": [chain]}
    local: dict[str, list[Any]] = {
        "verify": [workload.plant_file, ledger], "schedule": [workload.plant_file, workload.scenario_file],
        "init": ["--data-dir", cluster.folder / "restored", "--backup", backup]}
    lines = {name: [*words, "--dir", cluster.dir] for name, words in remote.items()} | local
    # `plan` exits with 1 when there is something to change.
    return {name: timed(lambda: harness.run(name, *words, expect=int(name == "plan"))) for name, words in lines.items()}


def probe(manifest: Path, seconds: float) -> list[tuple[float, float]]:
    """Retires an unknown chain again and again, which goes through the log and changes nothing."""
    controller, waits = controllers_in(manifest)[0], []
    end = time.time() + seconds
    while (began := time.time()) < end:
        controller.send("DELETE", "/v1/chains/nobody")
        waits.append((began, time.time() - began))
    return waits


def events_in(log: Path, event: str) -> list[Json]:
    whole_lines = log.read_text().split("\n")[:-1]
    return [line for line in map(json.loads, whole_lines) if line["event"] == event]


def time_of(line: Json) -> float:
    return datetime.fromisoformat(line["time"]).timestamp()


def since(began: float, process: Json, event: str) -> list[Json]:
    return [line for line in events_in(Path(process["log"]), event) if time_of(line) > began]


def snapshots_in(log: Path) -> list[tuple[float, float]]:
    """From the start of the encoding until a second after it, by when the file is saved."""
    taken = events_in(log, "snapshot_taken")
    ends = [time_of(line) for line in taken]
    return [(end - line["took_us"] / 1e6, end + 1) for line, end in zip(taken, ends)]


def backbones(folder: Path, used: int) -> Workload:
    """Sixteen 10 Gb/s links, and 5,000 chains that would fill two thirds of one."""
    nodes: list[Json] = []
    links: list[Json] = []
    for pair in range(16):
        links.append({"id": f"backbone-{pair}", "a": f"west-{pair}", "b": f"east-{pair}", "mbps": 10_000})
        for switch in (f"west-{pair}", f"east-{pair}"):
            nodes += [{"id": switch, "kind": "switch"}] + [{"id": f"{switch}-{i}", "kind": "device"} for i in range(64)]
            links += [{"id": f"{switch}-{i}-link", "a": switch, "b": f"{switch}-{i}", "mbps": 1000} for i in range(64)]
    dice = random.Random(1)
    chains = [{"id": f"c{i}", "source": f"west-{i % used}-{dice.randrange(64)}", "deadline_us": 10_000, "stages": [],
               "sink": f"east-{i % used}-{dice.randrange(64)}", "bytes": dice.randrange(600, 2600)}
              for i in range(5000)]
    folder.mkdir()
    workload = Workload(folder)
    workload.plant_file.write_text(json.dumps(
        {"name": "backbones", "cycle_us": 10_000, "slot_us": 125, "nodes": nodes, "links": links}))
    workload.scenario_file.write_text("".join(json.dumps({"at_ms": 0, "op": "put", "chain": c}) + "\n" for c in chains))
    return workload


def main() -> None:
    names = ["one-client", "saturation", "threads", "controllers", "burst", "burst-with-faults", "starved", "herd",
             "frames", "hot-link", "restart", "soak", "stalls", "agents", "commands"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows", nargs="+", choices=names)
    parser.add_argument("--works", type=Path, help="a folder with plant.json and scenario.jsonl (default: generated)")
    parser.add_argument("--site", type=Path, help="the same, with 75,000 chains")
    parser.add_argument("--agents", type=int, default=1000, help="agent processes in the bursts")
    parser.add_argument("--soak-seconds", type=int, default=120)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="scale-") as folder:
        rows = Rows(arguments, Path(folder))
        for name in arguments.rows:
            for figures in getattr(rows, name.replace("-", "_"))():
                print(json.dumps({"row": name} | figures), flush=True)


if __name__ == "__main__":
    main()
