"""Measures what the machines themselves allow, beside a run that machines.py has started.

    machines_floor.py serve DIR HOST --data FOLDER      on each controller's machine: an echo and an etcd member
    machines_floor.py ask DIR --seconds 60              on a client's machine: TCP echoes, syncs and etcd's puts
    machines_floor.py pulse HOST,HOST --seconds 60      on agents' machines: how late a bare datagram every 10 ms is

Needs Debian's etcd-server and nghttp2-client. etcd has the controllers' certificates, and its client
takes turns at the members.
"""
import argparse
import contextlib
import json
import os
import random
import socket
import socketserver
import struct
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path

from machines_site import Site
from scale.etcd import put_message

ECHO_PORT, ETCD_PORT, ETCD_PEER_PORT, PULSE_PORT = 7410, 7411, 7412, 7413
PER_SECOND = 9
TICK_S = 0.01
SO_TIMESTAMPNS = 35


def summary(seconds: list[float]) -> dict[str, float]:
    ordered = sorted(seconds)
    return {"count": len(ordered)} | {name: round(1e3 * ordered[-(-len(ordered) * share // 100) - 1], 2)
                                      for name, share in (("p50", 50), ("p90", 90), ("p99", 99), ("max", 100))}


def serve(options: argparse.Namespace) -> None:
    site = Site(options.dir)
    own = options.dir / f"certs/controller-{site.controllers.index(options.host)}"
    options.data.mkdir(parents=True, exist_ok=True)
    file = os.open(options.data / "synced", os.O_WRONLY | os.O_CREAT)

    class Echo(socketserver.StreamRequestHandler):
        """Answers each line with the time that a sync took, if the line asks for one."""
        disable_nagle_algorithm = True

        def handle(self) -> None:
            for line in self.rfile:
                began = time.monotonic()
                if line.startswith(b"sync"):
                    os.pwrite(file, line, 0)
                    os.fdatasync(file)
                self.wfile.write(b"%f\n" % (time.monotonic() - began))

    peers = {host: f"https://{host}:{ETCD_PEER_PORT}" for host in site.controllers}
    tls = [f"--{side}{name}-file={own / pem}" for side in ("", "peer-")
           for name, pem in (("cert", "cert.pem"), ("key", "key.pem"))]
    with subprocess.Popen(["etcd", f"--name={options.host}", f"--data-dir={options.data / 'etcd'}", *tls,
                           f"--peer-trusted-ca-file={own / 'ca.pem'}",
                           "--initial-cluster=" + ",".join(f"{host}={url}" for host, url in peers.items()),
                           f"--listen-client-urls=https://0.0.0.0:{ETCD_PORT}",
                           f"--advertise-client-urls=https://{options.host}:{ETCD_PORT}",
                           f"--listen-peer-urls=https://0.0.0.0:{ETCD_PEER_PORT}",
                           f"--initial-advertise-peer-urls={peers[options.host]}"]):
        socketserver.ThreadingTCPServer.allow_reuse_address = True
        socketserver.ThreadingTCPServer(("", ECHO_PORT), Echo).serve_forever()


def echo(host: str, seconds: float, per_second: float, waits: dict[str, list[float]]) -> None:
    with socket.create_connection((host, ECHO_PORT)) as line, line.makefile("rb") as answers:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            for kind in ("echo", "sync"):
                time.sleep(random.expovariate(2 * per_second))
                began = time.monotonic()
                line.sendall(kind.encode().ljust(300) + b"\n")
                took = float(answers.readline())
                waits[kind].append(took if kind == "sync" else time.monotonic() - began)


def ask(options: argparse.Namespace) -> None:
    hosts = Site(options.dir).controllers
    each = PER_SECOND / len(hosts)
    waits: dict[str, list[float]] = defaultdict(list)
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        with contextlib.ExitStack() as stack:
            for host in hosts:
                (folder / host).write_bytes(put_message(host.encode()))
                stack.enter_context(subprocess.Popen(
                    ["h2load", f"--duration={options.seconds}", f"--rps={each}", "--max-concurrent-streams=16",
                     f"--data={folder / host}", f"--log-file={folder / host}.waits", "--header=te: trailers",
                     "--header=content-type: application/grpc", f"https://{host}:{ETCD_PORT}/etcdserverpb.KV/Put"],
                    stdout=subprocess.DEVNULL))
                thread = threading.Thread(target=echo, args=(host, options.seconds, each, waits))
                thread.start()
                stack.callback(thread.join)
                time.sleep(1 / PER_SECOND)
        for host in hosts:
            waits[f"etcd at {host}"] = [int(line.split()[2]) / 1e6
                                        for line in (folder / f"{host}.waits").read_text().splitlines()]
            waits["etcd"] += waits[f"etcd at {host}"]
    print(json.dumps({kind: summary(times) for kind, times in waits.items()}))


def pulse(options: argparse.Namespace) -> None:
    """A gap is between two arrivals from one host, by the kernel's stamps. A stall is how late this process woke."""
    hosts = [socket.gethostbyname(host) for host in options.hosts.split(",")]
    gaps: list[tuple[float, float]] = []
    stalls: list[tuple[float, float]] = []
    heard: dict[str, float] = {}
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as port:
        port.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        port.bind(("", PULSE_PORT))
        end = time.time() + options.seconds
        while (due := time.time() + TICK_S) < end:
            time.sleep(TICK_S)
            stalls.append((time.time() - due, due))
            for host in hosts:
                port.sendto(b".", (host, PULSE_PORT))
            with contextlib.suppress(BlockingIOError):
                while True:
                    _, notes, _, (sender, _) = port.recvmsg(1, 64)
                    whole, nanoseconds = struct.unpack("qq", notes[0][2])
                    at = whole + nanoseconds / 1e9
                    gaps.append((at - heard.get(sender, at), at))
                    heard[sender] = at
    print(json.dumps({name: summary([length for length, _ in found]) | {
        "long": [(round(at, 2), round(1e3 * length)) for length, at in found if length > 3 * TICK_S]}
        for name, found in (("gaps", gaps), ("stalls", stalls))}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    sub = {run: commands.add_parser(run.__name__) for run in (serve, ask, pulse)}
    for run, command in sub.items():
        command.set_defaults(run=run)
    for run in (serve, ask):
        sub[run].add_argument("dir", type=Path)
    for run in (ask, pulse):
        sub[run].add_argument("--seconds", type=int, default=60)
    sub[serve].add_argument("host")
    sub[serve].add_argument("--data", type=Path, required=True)
    sub[pulse].add_argument("hosts")
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
