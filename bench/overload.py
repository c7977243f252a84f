#!/usr/bin/env python3
"""Measures the controllers under too much load, and with one of them sick. Prints a line of JSON for each case.

    bench/overload.py [--seed N] [overload] [refusals] [make-room] [changeovers] [starved] [slow-disk]
"""
from __future__ import annotations

import argparse
import json
import os
import resource
import signal
import socket
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

from bystander import OWN_CHAINS, add_corner, hold_to_cores, own_chain, puts, spread
from harness import Cluster, Json, edge_nodes, run
from open_loop import Answer, Load

Figures = Iterator[Json]
DECIDED = (200, 409)
ALL_CORES = os.sched_getaffinity(0)


def waits(answers: list[Answer], statuses: tuple[int, ...] | None = None) -> list[float]:
    """p50, p99 and the longest, in ms."""
    chosen = [answer.waited_ms for answer in answers if statuses is None or answer.status in statuses]
    return spread(chosen) if chosen else []


def keep_off_controllers(cluster: Cluster) -> None:
    """Linux runs a process that is woken over loopback on its waker's core, so the clients and the agents would take
    the cores that are being measured."""
    rest = ALL_CORES.difference(*(os.sched_getaffinity(one["pid"]) for one in cluster.manifest["controllers"]))
    for pid in [os.getpid(), *(agent["pid"] for agent in cluster.manifest["agents"])] if rest else []:
        for thread in Path(f"/proc/{pid}/task").iterdir():
            os.sched_setaffinity(int(thread.name), rest)


class Cases:
    def __init__(self, folder: Path, seed: int):
        self.folder, self.seed = folder, seed

    @contextmanager
    def plant(self, count: int, nodes: int = 400, loaded: bool = True, cores: int = 4,
              **fields: str) -> Iterator[tuple[Cluster, list[Json]]]:
        os.sched_setaffinity(0, ALL_CORES)
        folder = Path(tempfile.mkdtemp(dir=self.folder))
        run("generate", folder, "--edge-nodes", nodes, "--chains", count, "--seconds", 0, "--seed", self.seed)
        plant = json.loads((folder / "plant.json").read_text())
        add_corner(plant)
        chains = [{**json.loads(line)["chain"], **fields} for line in (folder / "scenario.jsonl").open()]
        with Cluster(folder, plant, agents=8, traffic=0.01) as cluster:
            hold_to_cores(cluster, cores)
            keep_off_controllers(cluster)
            everything = [*map(own_chain, range(OWN_CHAINS)), *(chains if loaded else [])]
            for first in range(0, len(everything), 250):
                cluster.call("POST", "/v1/changeovers", puts(everything[first:first + 250]))
            time.sleep(2)
            yield cluster, chains

    def overload(self) -> Figures:
        """Fully protected chains that come and go, from clients that hang up after 2 s. An edge node fails in
        the last run. The peak is what 280 patient clients get."""
        with self.plant(3_000, nodes=2_000, cores=2, protection="full") as (cluster, chains):
            cluster.put({**chains.pop(), "id": "witness", "protection": "none"}, wait="running")
            load = Load(cluster.urls, cluster.token, chains, 12, passing=True, processes=14)
            answers = replace(load, clients=280, seconds=6).run()
            peak = sum(answer.status in DECIDED for answer in answers) / 6
            for factor in (2, 5):
                time.sleep(4)
                with ThreadPoolExecutor() as pool:
                    repair = pool.submit(self.repair_s, cluster) if factor == 5 else None
                    answers = [one for one in replace(load, per_second=factor * peak).run() if one.asked_s >= 2]
                statuses = Counter(answer.status for answer in answers)
                yield {"peak_per_second": round(peak), "factor": factor, "statuses": statuses,
                       "goodput_of_peak": round(sum(statuses[status] for status in DECIDED) / 10 / peak, 2),
                       "decided_ms": waits(answers, DECIDED), "busy_ms": waits(answers, (429,)),
                       "repair_s": repair and repair.result()}

    @staticmethod
    def repair_s(cluster: Cluster) -> float:
        node = edge_nodes(cluster.status("witness"))[0]
        time.sleep(5)
        began = time.monotonic()
        with socket.socket(socket.AF_UNIX) as faults:
            faults.connect(cluster.agent(node)["fault_socket"])
            faults.sendall(json.dumps({"op": "silence", "nodes": [node]}).encode() + b"\n")
            faults.recv(100)
        while (now := cluster.status("witness"))["state"] != "revoked" and (
                now["state"] != "running" or edge_nodes(now)[0] == node):
            time.sleep(0.01)
        return round(time.monotonic() - began, 2)

    def beside_a_crowd(self, clients: int, query: str, protection: str = "none") -> Json:
        """The crowd asks a full plant for chains with long jobs. The other client moves one chain every 5 ms."""
        with self.plant(5_200, protection=protection) as (cluster, chains):
            large = [{**chain, "id": f"large-{index}", "stages": [{**chain["stages"][0], "wcet_us": 7_000}]}
                     for index, chain in enumerate(chains[:2_000])]
            crowd = Load(cluster.urls, cluster.token, large, 12, clients=clients, query=query, patience_s=30,
                         processes=4)
            own = Load(cluster.urls, cluster.token, [*map(own_chain, range(OWN_CHAINS))], 10, per_second=200)
            with ThreadPoolExecutor() as pool:
                refused = pool.submit(crowd.run)
                time.sleep(1)
                changeover = pool.submit(self.changeover_ms, cluster)
                answers = own.run()
            return {"protection": protection, "other_ms": waits(answers),
                    "other": Counter(answer.status for answer in answers),
                    "changeover_of_20_ms": changeover.result(), "crowd_ms": waits(refused.result()),
                    "crowd": Counter(answer.status for answer in refused.result())}

    @staticmethod
    def changeover_ms(cluster: Cluster) -> int:
        time.sleep(4)
        began = time.monotonic()
        cluster.call("POST", "/v1/changeovers", puts([{**own_chain(i), "id": f"more-{i}"} for i in range(20)]))
        return round(1e3 * (time.monotonic() - began))

    def refusals(self) -> Figures:
        yield self.beside_a_crowd(64, "")
        yield self.beside_a_crowd(64, "", protection="edge")

    def make_room(self) -> Figures:
        yield self.beside_a_crowd(32, "?make_room=true", protection="edge")

    def changeovers(self) -> Figures:
        """Four of 5,000 chains each, a third of every level of protection, at one controller."""
        with self.plant(20_000, nodes=2_000, loaded=False) as (cluster, chains):
            mixed = [{**chain, "protection": ("none", "edge", "full")[i % 3]} for i, chain in enumerate(chains)]

            def send(share: int) -> tuple[int, float]:
                began = time.monotonic()
                reply = cluster.request("POST", "/v1/changeovers", puts(mixed[share::4]), timeout=120)
                return reply.status, round(time.monotonic() - began, 1)

            with ThreadPoolExecutor() as pool:
                yield {"status_and_seconds": list(pool.map(send, range(4)))}

    def with_one_sick(self, prepare: Callable[[Cluster], None], ail: Callable[[Json, float], None]) -> Figures:
        """2,000 puts a second through a load balancer. Those of the first 2 s of the sickness are left out."""
        for role in ("leader", "follower"):
            with self.plant(3_000) as (cluster, chains):
                prepare(cluster)
                leader = cluster.leader()
                sick = leader if role == "leader" else (leader + 1) % 3
                load = Load(cluster.urls, cluster.token, chains, 12, per_second=2_000, balanced=True, processes=2)
                with ThreadPoolExecutor() as pool:
                    pool.submit(ail, cluster.controller(sick), 13)
                    running = pool.submit(load.run)
                    time.sleep(5)
                    seen = cluster.request("GET", "/v1/cluster", controller=(sick + 1) % 3).body
                answers = [answer for answer in running.result() if answer.asked_s >= 2]
                yield {"sick": role, "ms": waits(answers), "statuses": Counter(answer.status for answer in answers),
                       "named_as": seen["controllers"][sick]["health"]}

    def starved(self) -> Figures:
        def hold_to_a_tenth(process: Json, seconds: float) -> None:
            for _ in range(int(10 * seconds)):
                os.kill(process["pid"], signal.SIGSTOP)
                time.sleep(0.09)
                os.kill(process["pid"], signal.SIGCONT)
                time.sleep(0.01)

        return self.with_one_sick(lambda _: None, hold_to_a_tenth)

    def slow_disk(self) -> Figures:
        shim = self.folder / "slow_sync.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("slow_sync.c")], check=True)

        def preload(cluster: Cluster) -> None:
            for index in range(3):
                process = cluster.controller(index)
                cluster.kill(process)
                os.environ.update(LD_PRELOAD=str(shim), SLOW_SYNC_FLAG=process["data_dir"] + ".slow")
                cluster.restart(process)
                del os.environ["LD_PRELOAD"]
                cluster.wait_ready()

        def slow_down(process: Json, seconds: float) -> None:
            flag = Path(process["data_dir"] + ".slow")
            flag.touch()
            time.sleep(seconds)
            flag.unlink()

        return self.with_one_sick(preload, slow_down)


def main() -> None:
    names = ["overload", "refusals", "make-room", "changeovers", "starved", "slow-disk"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"any of {', '.join(names)}; default: all")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as folder:
        for name in arguments.cases or names:
            for figures in getattr(Cases(Path(folder), arguments.seed), name.replace("-", "_"))():
                print(name, json.dumps(figures, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
