"""Measures how soon decisions resume after a leader's silent death, under racing load.

    python3 failover.py --dir /tmp/failover --deaths 100

The leader is stopped with SIGSTOP, so no socket closes. The time runs from just before the signal until a follower
has answered a PUT that was sent after it.
"""
import argparse
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import arena
import check
from campaign import stall_meter
from checker.history import History
from checker.record import Record, load, now
from checker.rules.repairs import repair_times
from clients import Client
from injector import ControllerStage
from local_cluster import LocalCluster
from recorder import Recorder


def _decided_at(client, index):
    name = f"probe-{index}"
    spec = client.spec(name, arena.local_chain(on=arena.SAFE))
    reply = client.insist("PUT", client.path(name), spec, to=index)
    return now() if reply.code in (200, 409) else float("inf")


def _one_death(stage, clients, threads, with_node):
    leader, *followers = stage.cast()
    with ExitStack() as faults:
        if with_node:
            node = stage.rng.choice(arena.SPARES)
            faults.enter_context(stage.stopped("pause", stage.cluster.agent_of(node), nodes=[node]))
            stage.hold(0, 1.2)
        start = now()
        faults.enter_context(stage.down(leader, "pause"))
        times = list(threads.map(_decided_at, clients, followers))
        if with_node:
            stage.hold(2.2, 2.2)
    stage.recover()
    return min(times) - start, max(times) - start


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--deaths", type=int, default=100)
    parser.add_argument("--controllers", type=int, default=3)
    parser.add_argument("--with-node", action="store_true", help="let each leader die while it judges a dead node")
    options = parser.parse_args()
    with LocalCluster(options.dir, arena.plant(), options.controllers) as cluster, ThreadPoolExecutor() as threads:
        with (Record(options.dir / "record.jsonl") as record, stall_meter(cluster),
              Recorder(cluster.access, record) as recorder):
            stage = ControllerStage(cluster, record, seed=1)
            clients = [Client(recorder, seed) for seed in range(options.controllers - 1)]
            deaths = [_one_death(stage, clients, threads, options.with_node) for _ in range(options.deaths)]
    history = History(load(*options.dir.glob("*.jsonl")))
    first, last = zip(*deaths)
    print("until one follower has decided:", check.spread(first))
    print("until every follower has decided:", check.spread(last))
    print("until a dead node's chains run or are revoked:", check.spread(repair_times(history)))
    found = check.findings(history, timed=True)
    print(f"{len(deaths)} deaths, {check.describe(found)}")
    return bool(check.broken(found))


if __name__ == "__main__":
    sys.exit(main())
