#!/usr/bin/env python3
"""Measures outages at the sinks, and where their time goes, on a real cluster during a changeover.

    hollowmere generate /tmp/works && bench/outage.py /tmp/works edge:8 link:4 switch:2 area:1 leader:2

It injects the faults and reads the sinks itself, so it is also a check on what `replay` reports.
Times are p50/p99/max in milliseconds, over the chains on the failed path:
  outage       the longest gap at the sink, of those that were not revoked
  less_to_hop  the same, less the time from the release to the failed hop
  suspect      from the fault until the chain is `displaced`: detection and one commit
  grant        from then until it has a second grant: planning and one commit
  start        from then until it is `running`: the install, the probe and one commit
  resolved     from the fault until it is running or revoked
Of the other chains it gives the share on time, the cycles lost but to jitter, and how many lost their grant.
"""
from __future__ import annotations

import argparse
import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from http.client import HTTPConnection
from pathlib import Path
from typing import Any, Callable, Iterable, Iterator

sys.path.insert(0, str(Path(__file__).parents[1] / "tests/e2e"))
from harness import BINARY, Cluster, Json  # noqa: E402

KINDS = ("edge", "link", "switch", "area", "leader", "none")
DOWN_S = 2.2  # past the verdict "failed" and the two seconds
REST_S = 0.8
Timeline = list[tuple[float, Json]]


@dataclass
class Fault:
    kind: str
    nodes: list[str] = field(default_factory=list)
    links: list[Json] = field(default_factory=list)
    at: float = 0
    until: float = 0
    before: dict[str, Json] = field(default_factory=dict)
    after: dict[str, Json] = field(default_factory=dict)


def choose(kind: str, plant: Json, rng: random.Random) -> Fault:
    """Only parts that chains can go round: a device has one link and one switch."""
    kinds = {node["id"]: node["kind"] for node in plant["nodes"]}
    edges = [node for node in plant["nodes"] if node["kind"] == "edge"]
    to_devices = [link for link in plant["links"] if "device" in (kinds[link["a"]], kinds[link["b"]])]
    if kind == "link":
        ends = {link[end] for link in to_devices for end in "ab"}
        busy = [link for link in plant["links"] if kinds[link["a"]] == kinds[link["b"]] == "switch"]
        return Fault(kind, links=[rng.choice([link for link in busy if ends & {link["a"], link["b"]}] or busy)])
    if kind == "switch":
        switches = {name for name in kinds if kinds[name] == "switch"}
        return Fault(kind, [rng.choice(sorted(switches - {link[end] for link in to_devices for end in "ab"}))])
    if kind == "area":
        zone = rng.choice(edges)["zone"]
        return Fault(kind, [node["id"] for node in edges if node["zone"] == zone])
    return Fault(kind, [node["id"] for node in rng.sample(edges, {"edge": 1, "leader": 8, "none": 0}[kind])])


def tell(agent: Json, **command: Any) -> Json:
    with socket.socket(socket.AF_UNIX) as line:
        line.connect(agent["fault_socket"])
        line.sendall(json.dumps(command).encode() + b"\n")
        answer = line.makefile().readline().strip()
    return {} if answer == "ok" else dict(json.loads(answer))


@contextlib.contextmanager
def injected(cluster: Cluster, fault: Fault, kill: bool, leader: int) -> Iterator[int]:
    """Gives a controller that still works."""
    agents = cluster.manifest["agents"]
    whole = [agent for agent in agents if set(agent["nodes"]) <= set(fault.nodes)]
    partly = [(agent, {"nodes": sorted(set(agent["nodes"]) & set(fault.nodes))}) for agent in agents
              if agent not in whole and set(agent["nodes"]) & set(fault.nodes)]
    partly += [(next(one for one in agents if {link["a"], link["b"]} & set(one["nodes"])), {"links": [link["id"]]})
               for link in fault.links]
    whole += [cluster.controller(leader)] if fault.kind == "leader" else []
    fault.at = time.monotonic()
    for process in whole:
        os.kill(process["pid"], signal.SIGKILL if kill else signal.SIGSTOP)
    for agent, named in partly:
        tell(agent, op="silence", **named)
    try:
        yield (leader + 1) % len(cluster.urls)
    finally:
        fault.until = time.monotonic()
        for process in whole:
            if kill:
                cluster.restart(process)
            else:
                os.kill(process["pid"], signal.SIGCONT)
        for agent, named in partly:
            tell(agent, op="restore", **named)


class Watcher:
    """Notes when any controller first tells of each revision. Nothing is parsed until the end."""

    def __init__(self, ledger: Json, token: str, connect: Callable[[int], HTTPConnection], controllers: int):
        self.start = ledger
        self.lines: list[tuple[float, bytes]] = []
        self.stopped = False
        for index in range(controllers):
            threading.Thread(target=self.follow, args=(token, connect, index), daemon=True).start()

    def follow(self, token: str, connect: Callable[[int], HTTPConnection], index: int) -> None:
        last = json.dumps({"revision": self.start["revision"]}).encode()
        while not self.stopped:
            with contextlib.suppress(Exception):
                connection = connect(index)
                connection.request("GET", f"/v1/events?after={json.loads(last)['revision']}",
                                   headers={"Authorization": f"Bearer {token}"})
                response = connection.getresponse()
                while response.status == 200 and (line := response.readline()).endswith(b"\n"):
                    self.lines.append((time.monotonic(), last := line))
            time.sleep(0.05)

    def timelines(self) -> dict[str, Timeline]:
        self.stopped = True
        first: dict[int, tuple[float, Json]] = {}
        for at, line in sorted(self.lines):
            if "id" in (status := json.loads(line)):
                first.setdefault(status["revision"], (at, status))
        timelines: dict[str, Timeline] = defaultdict(list)
        for at, status in [(0.0, status) for status in self.start["chains"]] + [first[key] for key in sorted(first)]:
            timelines[status["id"]].append((at, status))
        return timelines


def failed_hop(status: Json, fault: Fault) -> tuple[Json, Json] | None:
    """The last one, if the path passes the failed part on its way out and on its way back."""
    parts = {*fault.nodes, *(link["id"] for link in fault.links)}
    return next(((grant, hop) for grant in status["grants"] for hop in reversed(grant["hops"])
                 if parts & {hop.get("node"), hop.get("link"), hop.get("from")}), None)


def first_grant(status: Json) -> int | None:
    return min((grant["id"] for grant in status["grants"] if "spec" not in grant), default=None)


class Row:
    """All faults of one kind."""

    def __init__(self, plant: Json):
        self.plant = plant
        self.counts: Counter[str] = Counter()
        self.ms: dict[str, list[float]] = defaultdict(list)

    def add(self, fault: Fault, timelines: dict[str, Timeline]) -> None:
        self.counts["faults"] += 1
        for name, timeline in timelines.items():
            during = [(at, status) for at, status in timeline if fault.at <= at <= fault.until]
            statuses = [status for at, status in timeline if at < fault.at][-1:] + [status for _, status in during]
            hit = next((found for status in statuses if (found := failed_hop(status, fault))), None)
            blank = {"cycles": 0, "on_time": 0, "longest_gap_cycles": 0, "missed": {"jitter": 0}}
            before, after = fault.before.get(name, blank), fault.after.get(name, blank)
            cycles = after["cycles"] - before["cycles"]
            missed = cycles - (after["on_time"] - before["on_time"])
            lost = missed - (after["missed"]["jitter"] - before["missed"]["jitter"])
            displaced = [at for at, status in during if status["state"] == "displaced"]
            if not hit:
                self.counts.update(other_cycles=cycles, other_missed=missed, other_lost=lost,
                                   other_regranted=len({first_grant(status) for status in statuses
                                                        if status["spec"] == statuses[0]["spec"]} - {None}) > 1)
                continue
            self.counts.update(on_path=1, losing=lost > 0)
            if not displaced or self.follow(fault, [change for change in during if change[0] >= displaced[0]]):
                # An earlier fault may have left a longer gap. Then this one's misses bound its own.
                gap = min(after["longest_gap_cycles"], missed) if lost else 0
                self.note_outage(gap, *hit, statuses[0]["spec"])

    def follow(self, fault: Fault, changes: Timeline) -> bool:
        """Returns whether the displaced chain ran again."""
        told, first = changes[0]
        at, last = next((change for change in changes if change[1]["state"] not in ("displaced", "admitted")),
                        changes[-1])
        self.counts.update({"displaced", last["state"]})
        self.ms["resolved"].append(1000 * (at - fault.at))
        known = {grant["id"] for grant in first["grants"]}
        granted = next((when for when, status in changes if {grant["id"] for grant in status["grants"]} - known), None)
        if last["state"] == "running" and granted:
            self.ms["suspect"].append(1000 * (told - fault.at))
            self.ms["grant"].append(1000 * (granted - told))
            self.ms["start"].append(1000 * (at - granted))
        return bool(last["state"] == "running")

    def note_outage(self, gap: int, grant: Json, hop: Json, spec: Json) -> None:
        outage = gap * spec.get("period_us", self.plant["cycle_us"]) / 1000
        to_hop = ((hop["runs"][0][0] + hop["runs"][0][1]) * self.plant["slot_us"] - grant["release_us"]) / 1000
        self.ms["outage"].append(outage)
        self.ms["less_to_hop"].append(outage - to_hop)

    def __str__(self) -> str:
        count = self.counts
        times = ("outage", "less_to_hop", "suspect", "grant", "start", "resolved")
        return (f"x{count['faults']}: on path {count['on_path']}, losing {count['losing']}, "
                f"displaced {count['displaced']}, replaced {count['running']}, revoked {count['revoked']}; "
                + " ".join(f"{name} {spread(self.ms[name])}" for name in times if self.ms[name])
                + f"; others {100 - 100 * count['other_missed'] / count['other_cycles']:.3f}%, "
                f"lost {count['other_lost']}, regranted {count['other_regranted']}")


def spread(values: Iterable[float]) -> str:
    """The median, the 99th percentile and the greatest."""
    ordered = sorted(values)
    return "/".join(f"{ordered[-(-len(ordered) * share // 100) - 1]:.0f}" for share in (50, 99, 100) if ordered) or "-"


def cpu_seconds(processes: list[Json]) -> float:
    stats = [Path(f"/proc/{process['pid']}/schedstat").read_text() for process in processes]
    return sum(int(stat.split()[0]) for stat in stats) / 1e9


def start(cluster: Cluster, options: argparse.Namespace) -> list[Json]:
    """Brings the cluster up with its first chains, and returns the changeover."""
    cluster.up()
    if options.agent_options:
        cluster.down()
        manifest = cluster.manifest
        for agent in manifest["agents"]:
            agent["argv"] += options.agent_options.split()
        (cluster.dir / "cluster.json").write_text(json.dumps(manifest))
        cluster.up()
    events = [json.loads(line) for line in (options.workload / "scenario.jsonl").read_text().splitlines()]
    events = [event for event in events if event["op"] in ("put", "retire")]
    for event in events:
        if options.standby and "chain" in event:
            event["chain"]["standby"] = True
    cluster.replay([event for event in events if event["at_ms"] == 0][:options.chains])
    return [event for event in events if event["at_ms"] > 0]


def delivery(cluster: Cluster, controller: int) -> dict[str, Json]:
    return {row["id"]: row for row in cluster.request("GET", "/v1/delivery", controller=controller).body["chains"]}


def false_alarms(cluster: Cluster) -> int:
    """Links that were suspected and then heard again. A controller that was killed counts from zero."""
    views = [cluster.request("GET", "/v1/cluster", controller=index).body for index in range(len(cluster.urls))]
    return int(max(view["counters"]["false_alarms"] for view in views))


def measure(cluster: Cluster, faults: list[Fault], options: argparse.Namespace) -> None:
    watcher = Watcher(cluster.get("/v1/ledger"), cluster.token, cluster.connect, len(cluster.urls))
    earlier_alarms = false_alarms(cluster)
    began, used = time.monotonic(), cpu_seconds(cluster.manifest["agents"])
    time.sleep(1)
    cores = (cpu_seconds(cluster.manifest["agents"]) - used) / (time.monotonic() - began)
    for fault in faults:
        fault.before = delivery(cluster, cluster.leader())
        time.sleep(0.1)
        with injected(cluster, fault, options.kill, cluster.leader()) as controller:
            time.sleep(DOWN_S)
            fault.after = delivery(cluster, controller)
        time.sleep(REST_S)
        cluster.wait_ready()
    timelines = watcher.timelines()
    plant = json.loads(cluster.plant_file.read_text())
    rows = {fault.kind: Row(plant) for fault in faults}
    for fault in faults:
        rows[fault.kind].add(fault, timelines)
    agents = [tell(agent, op="status") for agent in cluster.manifest["agents"]]
    print(f"{len(watcher.start['chains'])} chains; {len(agents)} agents on {cores:.1f} cores, "
          f"stalls {spread(agent.get('usual_stall_us', 0) / 1000 for agent in agents)} ms; "
          f"load {os.getloadavg()[0]:.0f}; {false_alarms(cluster) - earlier_alarms} false alarms")
    for kind, row in rows.items():
        print(kind, row)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", type=Path, help="a folder with plant.json and scenario.jsonl")
    parser.add_argument("faults", nargs="+", metavar="KIND:COUNT", help=", ".join(KINDS))
    parser.add_argument("--kill", action="store_true", help="SIGKILL instead of a silent SIGSTOP")
    parser.add_argument("--standby", action="store_true", help="every chain asks for a standby")
    parser.add_argument("--chains", type=int, help="load only so many of the first chains")
    parser.add_argument("--agents", type=int, help="as for `up`")
    parser.add_argument("--agent-options", help="such as '--silent-ticks 3'")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    plant = json.loads((options.workload / "plant.json").read_text())
    rng = random.Random(options.seed)
    faults = [choose(kind, plant, rng) for kind, count in (word.split(":") for word in options.faults)
              for _ in range(int(count))]
    with tempfile.TemporaryDirectory(prefix="hollowmere-outage-") as folder, contextlib.ExitStack() as cleanup:
        cluster = Cluster(Path(folder), plant, agents=options.agents)
        cleanup.callback(cluster.down)
        changes = Path(folder) / "changes.jsonl"
        changes.write_text("".join(json.dumps(event) + "\n" for event in start(cluster, options)))
        with subprocess.Popen([BINARY, "replay", changes, "--dir", cluster.dir], stdout=subprocess.DEVNULL,
                              stderr=subprocess.DEVNULL) as changeover:
            try:
                measure(cluster, faults, options)
            finally:
                changeover.kill()
        cluster.verify()


if __name__ == "__main__":
    main()
