#!/usr/bin/env python3
"""Offers more changes than the controllers or their network can take, and counts the elections. Run it as root.

    bench/burst.py [--mbps 100] [--cores 1] [--agents 100] [--per-second 8000] [--pause]

The cluster runs in a network namespace of its own, whose loopback has packets of 1,500 bytes and one queue for all TCP.
HOLLOWMERE names another program than the one in build/. Prints one line of JSON.
"""
from __future__ import annotations

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bystander import hold_to_cores, spread
from harness import BINARY, Cluster, Json, run

PAUSE_S = 2.5
QUEUE_MS = 20


def logged(cluster: Cluster) -> list[list[Json]]:
    """What each controller has logged so far."""
    return [[json.loads(line) for line in path.read_text().split("\n")[:-1]]
            for path in sorted(cluster.dir.rglob("controller*.log"))]


def narrow_tcp(mbps: int) -> None:
    """The agents' datagrams stand for the plant's own links, so they pass as before."""
    for command in ("qdisc add dev lo root handle 1: htb direct_qlen 100000",
                    f"class add dev lo parent 1: classid 1:1 htb rate {mbps}mbit burst 64k cburst 64k quantum 1514",
                    f"qdisc add dev lo parent 1:1 bfifo limit {mbps * QUEUE_MS * 125}",
                    "filter add dev lo parent 1: protocol ip u32 match ip protocol 6 0xff flowid 1:1"):
        subprocess.run(["tc", *command.split()], check=True)


def pause(pid: int) -> None:
    os.kill(pid, signal.SIGSTOP)
    time.sleep(PAUSE_S)
    os.kill(pid, signal.SIGCONT)


def time_the_log(cluster: Cluster, controller: int, done: threading.Event) -> list[float]:
    """A read waits for a proposal of its own and is never shed, so it takes as long as each step of a repair."""
    waits_ms = []
    connection = cluster.connect(controller)
    while not done.wait(0.05):
        began = time.monotonic()
        connection.request("GET", "/v1/chains/none", headers={"Authorization": f"Bearer {cluster.token}"})
        connection.getresponse().read()
        waits_ms.append(1000 * (time.monotonic() - began))
    return waits_ms


def measure(folder: Path, options: argparse.Namespace) -> Json:
    run("generate", folder, "--seed", options.seed, "--edge-nodes", options.edge_nodes, "--seconds", options.seconds,
        "--chains", 5 * options.edge_nodes, "--changes-per-second", options.per_second)
    events = [json.loads(line) for line in (folder / "scenario.jsonl").read_text().splitlines()]
    with Cluster(folder, folder / "plant.json", agents=options.agents, traffic=0.01) as cluster:
        if options.cores:
            hold_to_cores(cluster, options.cores)
        cluster.replay([event for event in events if event["at_ms"] == 0])
        time.sleep(3)
        before = [len(lines) for lines in logged(cluster)]
        if options.mbps:
            narrow_tcp(options.mbps)
        burst = [event for event in events if event["at_ms"] > 0]
        fault = threading.Timer(options.seconds / 3, pause, [cluster.controller(cluster.leader())["pid"]])
        if options.pause:
            fault.start()
        done = threading.Event()
        reads = ThreadPoolExecutor().submit(time_the_log, cluster, (cluster.leader() + 1) % 3, done)
        began = time.monotonic()
        lines = "".join(json.dumps({**one, "at_ms": one["at_ms"] - burst[0]["at_ms"] + 1}) + "\n" for one in burst)
        try:
            played = subprocess.run([options.client, "replay", "-", "--dir", cluster.dir, "--no-events", "-o", "json"],
                                    input=lines, capture_output=True, text=True, timeout=180, check=False)
        finally:
            done.set()
        took_s = time.monotonic() - began
        during = [line for lines_of_one, old in zip(logged(cluster), before) for line in lines_of_one[old:]]
        if options.mbps:
            subprocess.run("tc qdisc del dev lo root".split(), check=True)
        report = json.loads(played.stdout or "{}")
        remarks = [line["message"] for line in during if line["event"] == "replica"]
        return {"elections": sum(remark.startswith("leading term") for remark in remarks),
                "gave_up": Counter(remark.split(": ")[1] for remark in remarks if remark.startswith("giving up")),
                "verdicts": Counter(line["condition"] for line in during if line["event"] == "verdict"),
                "took_s": round(took_s, 1), "changes": report.get("changes", played.stderr[-200:]),
                "read_p50_p99_longest_ms": spread(reads.result()),
                "decided_ms": report.get("waits_ms", {}).get("decided")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--mbps", type=int, help="of the whole network; default: no limit")
    parser.add_argument("--cores", type=int, help="for each controller")
    parser.add_argument("--agents", type=int, default=100)
    parser.add_argument("--edge-nodes", type=int, default=1000)
    parser.add_argument("--per-second", type=int, default=8000)
    parser.add_argument("--seconds", type=int, default=9)
    parser.add_argument("--pause", action="store_true", help=f"stop the leader for {PAUSE_S} s, which is one election")
    parser.add_argument("--client", default=BINARY, help="another build, to send the burst")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--dir", type=Path, help="keep the cluster's files there")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.inside:
        os.execvp("unshare", ["unshare", "--net", "sh", "-ec", 'ip link set lo up mtu 1500; exec "$@"', "sh",
                              sys.executable, *sys.argv, "--inside"])
    with tempfile.TemporaryDirectory() as folder:
        print(json.dumps(measure(options.dir or Path(folder), options)))


if __name__ == "__main__":
    main()
