#!/usr/bin/env python3
"""Silences a switch under fully protected chains, restores it, and times the return of their protection.

    hollowmere generate /tmp/works && bench/failover/protection_returns.py build/bin/hollowmere /tmp/works --traffic 0

One chain is put and retired twice a second throughout. For each switch it prints the processor time of the leader's
repair threads while the switch stays down, and how long after its return the last chain was protected again.
"""
from __future__ import annotations

import contextlib
import json
import os
import random
import threading
import time
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

from trial import Failure, Json, arguments, events_of, harness, inflicted, load, started

SETTLES_S = 4.0
WATCHED_S = 6.0
LONGEST_S = 11.0


@contextlib.contextmanager
def churning(cluster: harness.Cluster, chain: Json) -> Iterator[None]:
    stop = threading.Event()

    def churn() -> None:
        while not stop.wait(0.5):
            cluster.call("PUT", "/v1/chains/churn", chain | {"id": "churn"})
            stop.wait(0.5)
            cluster.call("DELETE", "/v1/chains/churn")

    thread = threading.Thread(target=churn)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def repair_seconds(pid: int) -> float:
    tasks = [task for task in Path(f"/proc/{pid}/task").iterdir() if (task / "comm").read_text() == "plan-repair\n"]
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9


def protected_at(cluster: harness.Cluster, ids: set[str], after: int) -> list[float]:
    """The wall times at which those chains were first protected again, by the ledger's own stamps."""
    last, left, times = cluster.get("/v1/chains?limit=1")["revision"], set(ids), []
    with contextlib.closing(cluster.connect()) as connection:
        connection.request("GET", f"/v1/events?after={after}", headers={"Authorization": f"Bearer {cluster.token}"})
        for status in map(json.loads, connection.getresponse()):
            if status.get("id") in left and status["state"] == "running" and not status.get("protection_missing"):
                left.remove(status["id"])
                times.append(datetime.fromisoformat(status["changed"]["at"]).timestamp())
            if status["revision"] >= last:
                break
    return times


def strike(cluster: harness.Cluster, switch: str, how: str) -> None:
    leader = cluster.manifest["controllers"][cluster.leader()]["pid"]
    with inflicted(cluster, Failure(nodes=[switch]), how):
        time.sleep(SETTLES_S)
        used = repair_seconds(leader)
        time.sleep(WATCHED_S)
        cores = (repair_seconds(leader) - used) / WATCHED_S
        ledger = cluster.get("/v1/ledger")
        returned = time.time()
    time.sleep(LONGEST_S)
    lacking = {status["id"] for status in ledger["chains"] if status.get("protection_missing")} - {"churn"}
    waits = [at - returned for at in protected_at(cluster, lacking, ledger["revision"])] or [0]
    print(f"{switch}: {len(lacking)} lacked protection, and retries took {cores:.3f} cores; {len(waits)} had it back "
          f"{waits[0]:.2f} to {waits[-1]:.2f} s after its return; load {os.getloadavg()[0]:.0f}", flush=True)


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--chains", type=int, help="load only so many of the first chains")
    parser.add_argument("--switches", type=int, default=3)
    options = parser.parse_args()
    plant = json.loads((options.workload / "plant.json").read_text())
    chains = [event["chain"] for event in events_of(options) if event["at_ms"] == 0 and event["op"] == "put"]
    edges = {node["id"] for node in plant["nodes"] if node["kind"] == "edge"}
    switches = sorted({link["b" if link["a"] in edges else "a"] for link in plant["links"]
                       if edges & {link["a"], link["b"]}})
    with started(options, plant) as cluster:
        load(cluster, [chain | {"protection": "full"} for chain in chains[:options.chains]])
        print(len(cluster.get("/v1/ledger")["chains"]), "chains")
        with churning(cluster, chains[0]):
            for switch in random.Random(options.seed).sample(switches, options.switches):
                strike(cluster, switch, options.how)


if __name__ == "__main__":
    main()
