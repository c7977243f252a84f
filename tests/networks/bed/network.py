"""Builds a plant from network namespaces: one for each node, and a virtual cable for each link.

The bed only lays the cables. Every bridge, queue, address and entry comes from `hollowmere export --switches --linux`.
Beside the plant there is a management network, with the machine `office` and a card in each host. Each switch also
has a PC that the plant does not know, `pc@SWITCH`, on a port with no speed limit.

The namespaces have no names and no way out, and they go when the bed's processes have ended.
"""
from __future__ import annotations

import contextlib
import ctypes
import itertools
import json
import os
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, Iterator

CLONE_NEWNET = 0x40000000
MANAGEMENT, ORDINARY = "198.19.0", "198.19.1"  # from the range that is set aside for tests of networks
# The handles that the export gives them. Where a plant has a small class, "reserved" is the large one.
QUEUES = {"small": "25:", "reserved": "21:", "keep-alives": "22:", "ordinary": "23:"}
MOST_CORES = 12  # each is kept busy, and a virtual machine may not really have all of its own
Plug = tuple[str, str]  # a node and one of its links


def call_libc(name: str, *arguments: int) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")


class Bed(contextlib.ExitStack):
    """Use it in a `with`. `swapped` is a mistake in the cabling: two plugs that sit in each other's ports."""

    def __init__(self, plant: Path, binary: str = "hollowmere", pin: str = "macs",
                 swapped: tuple[Plug, Plug] | None = None):
        super().__init__()
        self.plant, self.binary, self.pin = plant, binary, pin
        self.misplaced = {swapped[0]: swapped[1], swapped[1]: swapped[0]} if swapped else {}
        self.namespaces: dict[str, int] = {}
        self.nodes: dict[str, Any] = {}
        self.ports: dict[Plug, Any] = {}
        self.cores = sorted(os.sched_getaffinity(0))
        self.switch_cores: list[int] = []

    def __enter__(self) -> Bed:
        """Raises PermissionError if this user may not make network namespaces."""
        try:
            self._add_namespace("office")
            self.shell("office", f"ip link add mgmt up type bridge; ip address add {MANAGEMENT}.1/24 dev mgmt")
            self.build()
        except BaseException:
            self.close()
            raise
        return self

    def build(self) -> None:
        """Adds the parts of the plant's file that the bed lacks, and sets every node up."""
        self.nodes = {node["id"]: node for node in json.loads(self._export("-o", "json"))["nodes"]}
        laid = {link for _, link in self.ports}
        self.ports = {(name, port["link"]): port for name, node in self.nodes.items() for port in node["ports"]}
        new = [name for name in self.nodes if name not in self.namespaces]
        for name in new:
            (self.add_machine if name in self.named("host") else self._add_namespace)(name)
        for link in {link for _, link in self.ports} - laid:
            one, other = (self.misplaced.get(plug, plug) for plug in self._plugs(link))
            self._lay_cable(one[0], self.ports[one]["port"], other[0], self.ports[other]["port"])
        for name in self.nodes:
            self.shell(name, self._export("--linux", "--node", name))
        if self.pin != "routes":
            for name in new:
                self._join_ordinary_network(name)
        self.await_cables()

    def named(self, role: str) -> list[str]:
        """The nodes that are a passive "switch", a "host" with an agent, or a hosted "device"."""
        return [name for name, node in self.nodes.items() if node["role"] == role]

    def add_machine(self, name: str) -> None:
        """Gives it a card on the management network."""
        self._add_namespace(name)
        port = f"mgmt{self._number(name)}"
        self._lay_cable("office", port, name, "mgmt")
        self.shell("office", f"ip link set dev {port} master mgmt up")
        self.shell(name, f"ip address add {self.management_address(name)}/24 dev mgmt; ip link set dev mgmt up")

    def management_address(self, machine: str) -> str:
        return f"{MANAGEMENT}.{self._number(machine)}"

    def address(self, node: str) -> str:
        """Its first address in the plant."""
        return str(self.nodes[node]["ports"][0]["addresses"][0]["ip"])

    @contextlib.contextmanager
    def inside(self, machine: str) -> Iterator[None]:
        """The sockets and processes that this thread makes meanwhile belong to that machine."""
        with self._returning():
            call_libc("setns", self.namespaces[machine], CLONE_NEWNET)
            yield

    def shell(self, machine: str, script: str) -> str:
        with self.inside(machine):
            done = subprocess.run(["sh", "-e"], input=script, text=True, capture_output=True, timeout=60)
        if done.returncode != 0:
            raise RuntimeError(f"on {machine}: {done.stderr}\n{script}")
        return done.stdout

    def start(self, machine: str, *command: object, **options: Any) -> subprocess.Popen[bytes]:
        """The process ends with the bed."""
        with self.inside(machine):
            child = self.enter_context(subprocess.Popen(list(map(str, command)), **options))
        self.callback(child.kill)
        return child

    def flood(self, switch: str, host: str, mbps: float, seconds: float, dscp: int = 0) -> subprocess.Popen[bytes]:
        """The switch's PC sends UDP to the host."""
        return self._load(f"pc@{switch}", "flood", f"{ORDINARY}.{self._number(host)}", mbps, seconds, dscp)

    def copy_file(self, switch: str, host: str, megabytes: int) -> subprocess.Popen[bytes]:
        """The switch's PC sends that much to the host over TCP. The process exits with 0 once all has arrived."""
        address = f"{ORDINARY}.{self._number(host)}"
        self._load(f"pc@{switch}", "send_file", address, megabytes)
        return self._load(host, "receive_file", address, megabytes)

    def give_switches_own_cores(self) -> None:
        """Keeps a third of this thread's cores for the switches, and leaves the rest to what it starts from now on.

        Otherwise Linux does a bridge's work on whichever core has sent it a packet. An agent then spends milliseconds
        in one call, forwarding other senders' packets, as it never would in front of a hardware switch.
        All these cores are kept awake, since every port's shaper runs on timers.
        """
        allowed = os.sched_getaffinity(0)
        self.cores = sorted(allowed)[-MOST_CORES:]
        self.switch_cores = self.cores[-max(1, len(self.cores) // 3):]
        for switch, core in zip(self.named("switch"), itertools.cycle(self.switch_cores)):
            mask = ",".join(f"{1 << core >> shift & 0xffffffff:x}" for shift in range(core // 32 * 32, -1, -32))
            self.shell(switch, "unshare --mount sh -ec 'mount -t sysfs sysfs /mnt; "
                               f"for cores in /mnt/class/net/*/queues/rx-*/rps_cpus; do echo {mask} > $cores; done'")
        for each in self.cores:
            self._load("office", "keep_awake", each)
        os.sched_setaffinity(0, set(self.cores) - set(self.switch_cores) or allowed)
        self.callback(os.sched_setaffinity, 0, allowed)

    def log_stalls(self, file: Path) -> None:
        """Whenever one of its cores is held up, the file gets that core, and from when until when, in microseconds."""
        with open(file, "ab") as log:
            for core in self.cores:
                self._load("office", "log_stalls", core, stdout=log)

    def cut(self, link: str) -> None:
        """Nothing passes any more, and neither end is told."""
        for plug in self._plugs(link):
            self._deafen(plug[0], link, [self.ports[plug]["port"]])

    def power_off(self, node: str) -> None:
        """It hears nothing on any of its ports any more. Its processes are yours to end."""
        self._deafen(node, node, [card["ifname"] for card in self._cards(node)])

    def restore(self, part: str) -> None:
        for node in [part] if part in self.nodes else [plug[0] for plug in self._plugs(part)]:
            self.shell(node, f"nft delete table netdev fault_{part.encode().hex()}")

    def queues(self, kind: str = "reserved") -> dict[Plug, Any]:
        """The `packets` that each port's queue of that kind has sent, and its `drops`."""
        found = {}
        for node in self.nodes:
            links = {port["port"]: port["link"] for port in self.nodes[node]["ports"]}
            for queue in json.loads(self.shell(node, "tc -statistics -json qdisc")):
                if queue["handle"] == QUEUES[kind]:
                    found[node, links[queue["dev"]]] = queue
        return found

    def drops(self, kind: str = "reserved") -> dict[Plug, int]:
        """Only of the queues that have dropped something."""
        return {plug: queue["drops"] for plug, queue in self.queues(kind).items() if queue["drops"]}

    def _export(self, *options: str) -> str:
        command = [self.binary, "export", str(self.plant), "--switches", "--pin", self.pin, *options]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout

    def _number(self, machine: str) -> int:
        return list(self.namespaces).index(machine) + 1

    def _plugs(self, link: str) -> list[Plug]:
        one, other = (plug for plug in self.ports if plug[1] == link)
        return [one, other]

    def _cards(self, machine: str) -> Any:
        cards = json.loads(self.shell(machine, "ip -json link show type veth"))
        return [card for card in cards if not card["ifname"].startswith("hmidle")]  # a routed switch's own pair

    @contextlib.contextmanager
    def _returning(self) -> Iterator[None]:
        with open("/proc/thread-self/ns/net") as home:
            at_first = os.fstat(home.fileno()).st_ino
            try:
                yield
            finally:
                if os.stat("/proc/thread-self/ns/net").st_ino != at_first:
                    call_libc("setns", home.fileno(), CLONE_NEWNET)

    def _add_namespace(self, name: str) -> None:
        with self._returning():
            call_libc("unshare", CLONE_NEWNET)
            self.namespaces[name] = self.enter_context(open("/proc/thread-self/ns/net")).fileno()
        # Without IPv6, no card sends anything of its own accord. A bridge need not pass packets through iptables.
        self.shell(name, "ip link set lo up; sysctl -qew net.ipv6.conf.default.disable_ipv6=1 "
                         "net.bridge.bridge-nf-call-iptables=0")

    def _lay_cable(self, one: str, port: str, other: str, other_port: str) -> None:
        self.shell(one, f"ip link add name {port} type veth peer name {other_port} "
                        f"netns /proc/{os.getpid()}/fd/{self.namespaces[other]}")

    def _join_ordinary_network(self, name: str) -> None:
        card = self.nodes[name]["ports"][0]["port"]
        if name in self.named("switch"):
            switch, name, card = name, f"pc@{name}", "eth0"
            self._add_namespace(name)
            self._lay_cable(switch, "to-pc", name, card)
            self.shell(switch, "ip link set dev to-pc master hollowmere up")
        if name not in self.named("device"):
            self.shell(name, f"ip address add {ORDINARY}.{self._number(name)}/24 dev {card}; ip link set dev {card} up")

    def await_cables(self) -> None:
        """The kernel may take a second to notice that a cable is plugged in."""
        end = time.monotonic() + 30
        for name in self.namespaces:
            while any(card["operstate"] != "UP" for card in self._cards(name)):
                if time.monotonic() > end:
                    raise TimeoutError(f"a cable of {name} has not come up")
                time.sleep(0.05)

    def _deafen(self, node: str, part: str, ports: list[str]) -> None:
        devices = ", ".join(f'"{port}"' for port in ports)
        self.shell(node, f"nft 'table netdev fault_{part.encode().hex()} {{ chain deaf {{ "
                         f"type filter hook ingress devices = {{ {devices} }} priority -500; policy drop; }}; }}'")

    def _load(self, machine: str, *arguments: object, **options: Any) -> subprocess.Popen[bytes]:
        return self.start(machine, sys.executable, "-B", Path(__file__).with_name("load.py"), *arguments, **options)
