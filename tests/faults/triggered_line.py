"""Runs triggered chains on a ring of passive switches, with hosted devices and real programs, under faults. Then it
holds what the sources pushed and the sinks heard against checker/rules/parts.py, and exits 1 on a violation.

    python3 triggered_line.py /tmp/parts --seed 1 --faults 30
"""
import argparse
import json
import os
import random
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path
from types import SimpleNamespace

import check
from checker.record import load, now
from checker.rules import parts
from endpoint import wait_for
from local_cluster import LocalCluster

HERE = Path(__file__).resolve().parent
SERVERS = ["edge-1", "edge-2", "edge-3"]
ROLES = ["source", "stage", "sink"]
PAUSES_S = [0.06, 0.12, 0.2, 0.4, 0.7, 1.5]
PATIENCE_S = 120


def spec_of(number):
    burst = 1 + number % 3 // 2 * 2
    return {"id": f"c{number}", "attached": True, "source": f"cam-{number}", "sink": f"plc-{number}", "bytes": 30_000,
            "trigger": {"min_gap_us": 100_000, "burst": burst}, "deadline_us": 300_000 + 100_000 * burst,
            "params": "plain", "recipes": {"a": "a", "b": "b"},
            "stages": [{"program": "m", "wcet_us": 4000, "out_bytes": 64}],
            **[{}, {"deliver_at_us": 300_000}, {}, {}][number % 4]}


def hosts_of(number, role):
    """The last three chains have one host for each device."""
    first = number + (number // 3 if role == "sink" else 0)
    return [SERVERS[(first + more) % 3] for more in range(2 if number < 6 else 1)]


def plant_for(specs):
    nodes, links = [], []
    for index, server in enumerate(SERVERS):
        nodes += [{"id": f"sw-{index}", "kind": "switch", "passive": True, "buffer_bytes": 4_000_000},
                  {"id": server, "kind": "edge", "lanes": 1, "jitter": "host"}]
        links += [{"id": f"to-{far}", "a": f"sw-{index}", "b": far, "mbps": 10_000}
                  for far in (server, f"sw-{(index + 1) % 3}")]
    for number, spec in enumerate(specs):
        for role, jitter in ("source", {"jitter": "host"}), ("sink", {}):
            hosts = hosts_of(number, role)
            device, switch = spec[role], f"sw-{SERVERS.index(hosts[0])}"
            nodes.append({"id": device, "kind": "device", "host": hosts, **jitter})
            links.append({"id": f"to-{device}", "a": switch, "b": device, "mbps": 1000})
    return {"cycle_us": 100_000, "slot_us": 250, "clock_error_us": 500, "jitter": {"host": {"table": [[25_000, 0]]}},
            "nodes": nodes, "links": links}


class Line:
    def __init__(self, cluster, specs, chance):
        self.cluster, self.specs, self.chance, self.programs = cluster, specs, chance, {}

    def start(self, host, role):
        own = [spec for number, spec in enumerate(self.specs) if host in hosts_of(number, role)]
        socket = f"{self.cluster.folder}/cluster/programs/{host}.sock"
        with open(self.cluster.folder / "programs.log", "a") as log:
            self.programs[host, role] = subprocess.Popen(
                [sys.executable, "-B", HERE / "part_programs.py", self.cluster.folder, host, role, json.dumps(own)],
                stderr=log, env=os.environ | {"PYTHONPATH": str(HERE.parents[1] / "sdk"), "HOLLOWMERE_SOCKET": socket})

    def ask(self, method, path, body):
        def is_done():
            endpoint = self.cluster.access.endpoint(self.chance.randrange(len(self.cluster.controllers)))
            reply = endpoint.call(method, path, body, timeout=10)
            endpoint.close()
            return reply.code in (200, 201)
        if not wait_for(is_done, PATIENCE_S):
            raise RuntimeError(f"{method} {path} is refused")

    def entries(self):
        entries = defaultdict(list)
        for entry in load(*self.cluster.folder.glob("*.jsonl")):
            entries[entry["kind"]].append(entry)
        return entries

    def await_results(self):
        """Of each chain, so that all earlier parts must have been accounted for."""
        since = now()

        def have_come():
            time.sleep(0.5)
            good = {word["chain"] for word in self.entries()["part"] if word["at"] > since + 1 and not word["cause"]}
            return len(good) == len(self.specs)
        if not wait_for(have_come, PATIENCE_S):
            raise RuntimeError("a chain gives no results")

    def _pause(self, send):
        send(signal.SIGSTOP)
        time.sleep(self.chance.choice(PAUSES_S))
        send(signal.SIGCONT)

    def pause_agent(self, host):
        self._pause(self.cluster.agent_of(host).send)

    def kill_agent(self, host):
        self.cluster.agent_of(host).end()
        time.sleep(self.chance.choice([0, 0.5, 2]))
        self.cluster.agent_of(host).start()

    def pause_program(self, host):
        self._pause(self.programs[host, self.chance.choice(ROLES)].send_signal)

    def kill_program(self, host):
        role = self.chance.choice(ROLES)
        self.programs[host, role].kill()
        self.programs[host, role].wait()
        self.start(host, role)

    def drain(self, host):
        self.ask("POST", "/v1/maintenance", {"action": "drain", "nodes": [host]})
        time.sleep(2)
        self.ask("POST", "/v1/maintenance", {"action": "uncordon", "nodes": [host]})

    def change_specs(self, _):
        for spec in self.specs:
            spec["stages"][0]["wcet_us"] += 250
            self.ask("PUT", f"/v1/chains/{spec['id']}", spec)


FAULTS = {fault.__name__: fault for fault in (Line.pause_agent, Line.kill_agent, Line.pause_program, Line.kill_program,
                                              Line.drain, Line.change_specs)}


def record_run(folder, seed, kinds):
    """Gives what the rules need of a history."""
    specs = [spec_of(number) for number in range(9)]
    with LocalCluster(folder, plant_for(specs), tls=False) as cluster:
        line = Line(cluster, specs, random.Random(seed))
        try:
            for host in SERVERS:
                for role in ROLES:
                    line.start(host, role)
            line.change_specs(None)
            line.await_results()
            for kind in kinds:
                host = line.chance.choice(SERVERS)
                print(f"{now():.2f} {kind} {host}", flush=True)
                FAULTS[kind](line, host)
                line.await_results()
        finally:
            for program in line.programs.values():
                program.kill()
                program.wait()
    return SimpleNamespace(entries=line.entries(), cases=Counter(f"faults: {kind}" for kind in kinds))


def report(history, timed):
    found = {rule.__name__: list(rule(history)) for rule in parts.RULES + parts.TIMED_RULES * timed}
    print(check.tabulate(history.cases), check.describe(found), sep="\n")
    return check.broken(found)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path, help="a new one")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", type=int, default=30)
    parser.add_argument("--kinds", nargs="+", choices=FAULTS, default=[*FAULTS, "pause_agent", "kill_agent"])
    options = parser.parse_args()
    kinds = random.Random(options.seed).choices(options.kinds, k=options.faults)
    return bool(report(record_run(options.folder, options.seed, kinds), timed=True))


if __name__ == "__main__":
    sys.exit(main())
