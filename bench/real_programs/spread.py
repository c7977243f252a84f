#!/usr/bin/env python3
"""Measures attached chains on several machines, with the deadlines that their measured jitter allows.

    spread.py prepare DIR HOST HOST HOST...     once; then copy DIR to each of them
    spread.py run DIR HOST [--seconds 300]      on all of them within a minute, each with its own name

The first has the controller and the cells, so that a source and its sink read the same clock, and prints the results.
The second has the lines' switches. The others share the edge nodes; with only two hosts, the second has them too.
Each needs cc, 8 cores, TCP ports 7401 and 7402, and UDP ports 7500 to 7699. All end when the first does.
"""
from __future__ import annotations

import argparse
import json
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import hall
import trials
from rig import BINARY, Rig, Window, wait_for

FIRST_AGENT_PORT = 7500
STOP_AFTER_S = 3


def nodes_of(hosts: list[str], host: str) -> list[str]:
    edge_hosts = hosts[2:] or hosts[1:]
    edges = [edge for line in hall.LINES for edge in line.edges]
    places = {edge: edge_hosts[i % len(edge_hosts)] for i, edge in enumerate(edges)}
    places |= {cell: hosts[0] for line in hall.LINES for cell in line.cells}
    places |= dict.fromkeys(["core", *(line.name for line in hall.LINES)], hosts[1])
    return [node for node, place in places.items() if place == host]


def prepare(folder: Path, hosts: list[str]) -> None:
    folder.mkdir(parents=True)
    (folder / "hosts.json").write_text(json.dumps(hosts))
    (folder / "plant.json").write_text(json.dumps(hall.plant(hall.LINES)))
    subprocess.run([BINARY, "certs", "--dir", folder / "certs", "--controllers", hosts[0], "--plant",
                    folder / "plant.json"], check=True)


def lead(rig: Rig, seconds: float) -> bool:
    rig.await_stages([edge for line in hall.LINES for edge in line.edges])
    trials.fit_profiles(rig, min(30, seconds))
    return all([trials.long_run(rig, seconds), trials.drain(rig),
                trials.stopped_node(rig, lambda: time.sleep(STOP_AFTER_S + trials.STOPPED_S + 2))])


def follow(rig: Rig, victim: subprocess.Popen[bytes] | None) -> None:
    """Lasts as long as the controller. The victim is stopped once, soon after the protected chains have begun."""
    def chains() -> list[hall.Json] | None:
        listed = rig.cli("get", "--request-timeout", "3s", allow=tuple(range(10)))
        return listed.get("chains") if listed else None

    wait_for(lambda: chains() is not None, "the controller")
    while (listed := chains()) is not None:
        if victim and {each["id"] for each in listed if each["state"] == "running"} >= set(trials.PROTECTED):
            time.sleep(STOP_AFTER_S - 1)
            victim.send_signal(signal.SIGSTOP)
            try:
                time.sleep(trials.STOPPED_S)
            finally:
                victim.send_signal(signal.SIGCONT)
            victim = None
        time.sleep(1)


def run(shared: Path, host: str, seconds: float, folder: Path) -> bool:
    hosts = json.loads((shared / "hosts.json").read_text())
    for secret in shared.glob("certs/*/*"):
        secret.chmod(0o600)  # a copy may have lost this
    client = ["--endpoints", f"https://{hosts[0]}:7401", "--credentials", str(shared / "certs/client")]
    with Rig(folder, client) as rig, Window() as window:
        def launch(name: str, *arguments: str) -> subprocess.Popen[bytes]:
            with open(folder / f"{name}.log", "wb") as log:
                rig.children.append(subprocess.Popen([BINARY, *arguments, "--controllers", hosts[0], "--credentials",
                                                      shared / "certs" / name], stdout=log, stderr=log))
            return rig.children[-1]

        nodes = nodes_of(hosts, host)
        agents = {node: launch(f"agent-{node}", "agent", "--nodes", node, "--listen", f"{host}:{port}",
                               "--payload-port", str(port + 100), "--program-socket", str(folder / "programs" / node))
                  for port, node in enumerate(nodes, FIRST_AGENT_PORT)}
        rig.start_stages([edge for line in hall.LINES for edge in line.edges if edge in nodes])
        if host == hosts[0]:
            subprocess.run([BINARY, "init", "--data-dir", folder / "data", "--plant", shared / "plant.json"],
                           check=True)
            launch("controller-0", "controller", "--data-dir", str(folder / "data"), "--index", "0", "--api", host)
            return lead(rig, seconds)
        follow(rig, agents.get(trials.STOPPED_NODE))
    print(f"{host}: {window.host}")
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=("prepare", "run"))
    parser.add_argument("dir", type=Path)
    parser.add_argument("hosts", nargs="+")
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--bytes", type=int, choices=range(16, 64_001, 8), metavar="BYTES", default=hall.FRAME_BYTES,
                        help="in a frame, a multiple of 8 [60000, which takes 2.3 Gbit/s]")
    parser.add_argument("--keep", type=Path, help="a new folder, in which the logs stay")
    options = parser.parse_args()
    if (len(options.hosts) > 1) != (options.command == "prepare"):
        parser.error("prepare takes two hosts or more, and run takes one")
    if options.command == "prepare":
        prepare(options.dir, options.hosts)
        return 0
    hall.FRAME_BYTES = options.bytes
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="hollowmere-bench-") as folder:
        held = run(options.dir, options.hosts[0], options.seconds, (options.keep or Path(folder)).absolute())
    return 0 if held else 1


if __name__ == "__main__":
    sys.exit(main())
