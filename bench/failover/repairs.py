#!/usr/bin/env python3
"""Measures how long after a failure its last chain is running or revoked, and what another client waits meanwhile.

    hollowmere generate /tmp/works --chains 5000 --seconds 0
    bench/failover/repairs.py build/bin/hollowmere /tmp/works --stages 3 --fail 'a1-edge*' --fail a0-sw0

It loads the workload's first chains, and plays its other puts and retires from then on. The failures are the
workload's own unless options name others. They come one at a time, and each is undone before the next.
Times are in ms, as p50/p99/max, and are taken where a client reads the event stream.
"""
from __future__ import annotations

import argparse
import contextlib
import fnmatch
import json
import multiprocessing
import os
import random
import signal
import subprocess
import time
from collections.abc import Iterator

import trial
from outcomes import History, Outcome
from trial import Failure, Json, bystander, harness, outage

REST_S = 3


@contextlib.contextmanager
def standing_by(cluster: harness.Cluster, controller: int) -> Iterator[Json]:
    """Fills what it gives with the bystander's waits, at the end."""
    ours, theirs = multiprocessing.Pipe()
    process = multiprocessing.Process(target=bystander.bystander,
                                      args=(cluster.urls[controller], cluster.token, theirs))
    process.start()
    theirs.close()
    waits: Json = {}
    try:
        yield waits
    finally:
        with contextlib.suppress(EOFError, OSError):
            ours.send("stop")
            waits.update(ours.recv())
        process.join()


@contextlib.contextmanager
def playing(cluster: harness.Cluster, events: list[Json]) -> Iterator[None]:
    changes = cluster.folder / "changes.jsonl"
    changes.write_text("".join(json.dumps(event) + "\n" for event in events))
    with subprocess.Popen([harness.BINARY, "replay", changes, "--dir", cluster.dir], stdout=subprocess.DEVNULL,
                          stderr=subprocess.DEVNULL) as replay:
        try:
            yield
        finally:
            replay.kill()


def other_agents(cluster: harness.Cluster) -> list[Json]:
    return [agent for agent in cluster.manifest["agents"] if not {"own-sw", "own-edge"} & set(agent["nodes"])]


def mass_failure(count: int, plant: Json, ledger: Json, rng: random.Random) -> Failure:
    """The switches of half as many chains' cameras, which leaves them no place, and then edge nodes."""
    links = {link["id"]: link for link in plant["links"]}
    users: dict[str, set[str]] = {}
    switches = set()
    for status in ledger["chains"]:
        for grant in status["grants"][:1] if not status["id"].startswith("own-") else []:
            switches.add(grant["hops"][1]["from"])
            for part in trial.parts_of(grant, links):
                users.setdefault(part, set()).add(status["id"])
    edges = {node["id"] for node in plant["nodes"] if node["kind"] == "edge"} & users.keys()
    failure = Failure()
    hit: set[str] = set()
    for nodes, enough in ((switches, count // 2), (edges, count)):
        for node in rng.sample(sorted(nodes), len(nodes)):
            if len(hit) < enough:
                failure.nodes.append(node)
                hit |= users[node]
    return failure


def failures_of(options: argparse.Namespace, events: list[Json], cluster: harness.Cluster, plant: Json,
                ledger: Json) -> list[Failure]:
    rng = random.Random(options.seed)
    failures = [Failure([node["id"] for node in plant["nodes"] if fnmatch.fnmatch(node["id"], pattern)])
                for pattern in options.fail]
    failures += [Failure([node for agent in rng.sample(other_agents(cluster), count) for node in agent["nodes"]])
                 for count in options.fail_agents]
    edges = [node["id"] for node in plant["nodes"] if node["kind"] == "edge" and node["id"] != "own-edge"]
    failures += [Failure(rng.sample(edges, count)) for count in options.fail_edges]
    failures += [mass_failure(count, plant, ledger, rng) for count in options.displace]
    for failure in failures:
        failure.controllers = options.controller
    return failures or [Failure(event.get("nodes", []), event.get("links", []), event.get("controllers", []))
                        for event in events if event["op"] == "fail"]


def sow_doubt(cluster: harness.Cluster, count: int, seconds: float, rng: random.Random) -> None:
    """Stops other agents each time, for long enough to be suspected and mostly not for long enough to fail."""
    agents, end = other_agents(cluster), time.monotonic() + seconds
    while time.monotonic() < end:
        stopped = rng.sample(agents, count)
        for sent, pause_s in ((signal.SIGSTOP, rng.uniform(0.1, 0.6)), (signal.SIGCONT, rng.uniform(0.2, 1))):
            for agent in stopped:
                os.kill(agent["pid"], sent)
            time.sleep(pause_s)


def weather_doubt(cluster: harness.Cluster, options: argparse.Namespace) -> None:
    before = cluster.get("/v1/cluster")["counters"]
    with standing_by(cluster, cluster.leader()) as waits:
        sow_doubt(cluster, options.doubt, options.seconds, random.Random(options.seed))
    calm = time.monotonic()
    trial.load(cluster, [])
    cluster.wait_ready()
    after = cluster.get("/v1/cluster")["counters"]
    counts = {key: after[key] - before[key] for key in ("suspicions", "displaced", "revoked", "leader_changes")}
    print(f"doubt: {counts}; all running {time.monotonic() - calm:.1f} s after it; bystander {waits}")


def report(failure: Failure, outcome: Outcome, waits: Json) -> None:
    repaired, revoked = ([1000 * s for s in times] for times in (outcome.repaired, outcome.revoked))
    print(f"{failure}: slowest {max(repaired + revoked, default=0):.0f}; "
          f"{len(repaired)} running {outage.spread(repaired)}, {len(revoked)} revoked {outage.spread(revoked)}, "
          f"{outcome.unresolved} neither; others displaced {outcome.others_displaced}, "
          f"revoked {outcome.others_revoked}; bystander {waits}")


def measure(cluster: harness.Cluster, plant: Json, events: list[Json], options: argparse.Namespace) -> None:
    changes = [event for event in events if event["at_ms"] > 0 and event["op"] in ("put", "retire")]
    if options.doubt:
        with playing(cluster, changes):
            return weather_doubt(cluster, options)
    spares_leader = "leader" not in options.controller and not any("controllers" in event for event in events)
    history = History(cluster, (cluster.leader() + (0 if spares_leader else 1)) % len(cluster.urls))
    failures = failures_of(options, events, cluster, plant, history.start)
    waits = []
    with playing(cluster, changes):
        for failure in failures:
            time.sleep(REST_S)
            with trial.inflicted(cluster, failure, options.how) as working:
                if options.starve:
                    trial.hold_to(cluster.controller(working[-1])["pid"],
                                  sorted(os.sched_getaffinity(0))[:options.starve])
                with standing_by(cluster, working[0]) as waited:
                    time.sleep(options.seconds)
                waits.append(waited)
            cluster.wait_ready()
    load_average = os.getloadavg()[0]
    history.finish()
    print(f"{len(history.start['chains'])} chains, load average {load_average:.0f}")
    for failure, waited in zip(failures, waits):
        report(failure, history.outcome_of(failure), waited)


def main() -> None:
    parser = trial.arguments(__doc__)
    parser.add_argument("--fail", action="append", default=[], metavar="PATTERN", help="the nodes that match")
    parser.add_argument("--fail-agents", action="append", default=[], type=int, metavar="N", help="picked at random")
    parser.add_argument("--fail-edges", action="append", default=[], type=int, metavar="N", help="likewise")
    parser.add_argument("--displace", action="append", default=[], type=int, metavar="N",
                        help="so many chains at once, half of them with no place")
    parser.add_argument("--controller", action="append", default=[], choices=("leader", "follower"),
                        help="fails together with each of those")
    parser.add_argument("--starve", type=int, metavar="CORES", help="are left to a working follower from then on")
    parser.add_argument("--doubt", type=int, metavar="N", help="instead, so many agents stall again and again")
    parser.add_argument("--seconds", type=float, default=4, help="that each failure, or the doubt, lasts")
    options = parser.parse_args()
    plant, events = json.loads((options.workload / "plant.json").read_text()), trial.events_of(options)
    bystander.add_corner(plant)
    with trial.started(options, plant) as cluster:
        began = time.monotonic()
        trial.load(cluster, [*map(bystander.own_chain, range(bystander.OWN_CHAINS)),
                             *(event["chain"] for event in events if event["at_ms"] == 0 and "chain" in event)])
        print(f"{len(cluster.manifest['agents'])} agents; loaded in {time.monotonic() - began:.1f} s, "
              f"with {outage.false_alarms(cluster)} false alarms", flush=True)
        measure(cluster, plant, events, options)


if __name__ == "__main__":
    main()
