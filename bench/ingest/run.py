#!/usr/bin/env python3
"""Offers one server real frames, checks every byte of each, and says how many were on time.

Run it from a checkout's root, after `make`. It needs `cc`. Any `--net` but loopback needs root, iproute2 and ethtool.

--path paced   Cameras of 0.2 to 25 MB on PCs with agents, across a passive switch to a stage, and on to a PLC's agent.
--path hosted  The same cameras run no agent. Their programs are on the server, and write each frame from nothing.
--path camera  As hosted, but each of those programs receives its frames as paced UDP packets, over loopback.
--path small   Chains of 200 B to 8 kB every 4 to 10 ms, from PCs to a stage and back, within 20 ms.
--path vplc    The same chains of a hosted device, so that the server's agent has their sources, stages and sinks.

--net loopback Each write to the network arrives whole, at the sender's cost.
--net bridge   The same over veth and a Linux bridge, with a network namespace for each agent.
--net packets  As bridge, but each write is cut into packets, and the receiver's veth joins them again (GRO).

The server's agent is booked by its own timing, unless you give --lift. All other agents may always be overbooked.
The server and the other machines get different cores of those that this process may use, so start it with `taskset`.
A frame is on time if its sink reads an intact result by the deadline on its own clock. Every period of an admitted
chain is due, whether or not the sink hears of it. The first --warm-up seconds are reported apart.

The last line has the Gbit/s admitted, the share on time and the cores used.
It exits with 0 if at least 99.9% were on time and none was corrupt, 1 if not, and 2 if the trial could not be made."""
import argparse
import collections
import contextlib
import itertools
import json
import math
import os
import resource
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Child = subprocess.Popen[str]
Sums = collections.Counter[str]
Usage = collections.defaultdict[str, float]

BIN = os.path.abspath(os.environ.get("HOLLOWMERE_BIN", "build/bin/hollowmere"))
# Bytes and period. No size is a multiple of a cipher's block.
CAMERAS = [(200_003, 20_000), (1_300_021, 25_000), (5_000_011, 50_000), (12_000_017, 50_000), (25_000_009, 100_000)]
LOOPS = [(201, 4_000), (1_001, 5_000), (2_503, 10_000), (8_009, 10_000)]
URGENT = 9


def give_up(why: str) -> None:
    print(why, file=sys.stderr)
    sys.exit(2)


def gbps_of(chains: list[Json]) -> float:
    return float(sum(8 * chain["bytes"] / chain["period_us"] for chain in chains) / 1000)


def chains_for(args: argparse.Namespace, senders: list[str]) -> list[Json]:
    chains: list[Json] = []
    small, loads, left = args.small, dict.fromkeys(senders, 0.0), args.gbps * 1000 / 8
    for number, (size, period) in enumerate(itertools.cycle(LOOPS if small else CAMERAS)):
        if not args.chains:
            size = min(size, math.ceil(left * period))
        if number >= (args.chains or 20_000) or size < 24:
            break
        left -= size / period
        stage = {"program": "check", "wcet_us": 25 if small else 100 + size // 5000, "out_bytes": 24}
        chains.append({"id": f"c{number}", "attached": True, "bytes": size, "period_us": period,
                       "deadline_us": 20_000 if small else period + 60_000, "stages": [stage],
                       **({"priority": URGENT if number % 2 else 1} if args.priorities else {})})
        if small and args.batch:
            chains[-1]["stages"][0]["wcet_us"] = [100 + 25 * seats for seats in range(args.batch)]
    for chain in sorted(chains, key=lambda chain: -gbps_of([chain])):
        device = "hosted-io" if small else f"hosted-{chain['id']}"
        sender = device if args.hosted else min(loads, key=loads.__getitem__)
        loads[sender] = loads.get(sender, 0) + gbps_of([chain])
        chain.update(source=sender, sink=sender if small else "plc")
    return chains


def plant_for(args: argparse.Namespace, chains: list[Json]) -> Json:
    small = args.small
    busy = sum((35 if small else chain["stages"][0]["wcet_us"]) / chain["period_us"] for chain in chains)
    nodes = [{"id": "server", "kind": "edge", "lanes": 1 + math.ceil(1.5 * busy), "jitter": "host", "stall": "stall"}]
    for name in sorted({chain[end] for chain in chains for end in ("source", "sink")}):
        nodes.append({"id": name, "kind": "device", "host": ["server"]} if name.startswith("hosted-") else
                     {"id": name, "kind": "device", "stall": "stall"})
    for node in nodes:
        node.update({"send_window_us": args.window_us} if args.window_us and "host" not in node else {})
    links = [{"id": f"to-{node['id']}", "a": node["id"], "b": "switch", "mbps": 400_000, "jitter": "wire"}
             for node in nodes]
    nodes.append({"id": "switch", "kind": "switch", "passive": True, "buffer_bytes": 1_000_000_000})
    times = {"host": 5000, "stall": 2000, "wire": 1000} if small else {"host": 15_000, "stall": 10_000, "wire": 2000}
    return {"cycle_us": 100_000, "slot_us": 25 if small else 125, "mtu": args.mtu, "nodes": nodes, "links": links,
            "jitter": {name: {"table": [[us, 0]]} for name, us in times.items()}}


class Bed:
    """A controller on `switch`, and an agent on each machine, set up as docs/operations.md says."""

    def __init__(self, args: argparse.Namespace, folder: Path, cores: dict[str, list[int]], ends: contextlib.ExitStack):
        self.folder, self.cores, self.ends, self.env = folder, cores, ends, dict(os.environ)
        self.is_lifted = args.lift
        self.spaces = {} if args.net == "loopback" else {name: f"ingest-{os.getpid()}-{name}" for name in cores}
        for name in [name for name in self.env if name.startswith("HOLLOWMERE_")]:
            del self.env[name]
        # A veth that joins packets holds 256 in each queue, so senders must seldom share one.
        card = f"mtu {args.mtu}" + " numtxqueues 128 numrxqueues 128" * (args.net == "packets")
        for number, (name, space) in enumerate(self.spaces.items(), 1):  # the switch is first
            subprocess.run(["ip", "netns", "add", space], check=True)
            ends.callback(subprocess.call, ["ip", "netns", "del", space])
            self.shell(name, "ip link set lo up")
            if name == "switch":
                self.shell(name, f"ip link add eth0 mtu {args.mtu} type bridge")
                self.run(name, "sysctl", "-qe", "net.bridge.bridge-nf-call-iptables=0")
            else:
                self.shell("switch", f"ip link add p{number} {card} type veth peer eth0 {card} netns {space}",
                           f"ip link set p{number} master eth0 up")
            if name != "switch" and args.net == "packets":
                self.shell("switch", f"ethtool -K p{number} tx-udp-segmentation off tso off")
                self.shell(name, "ethtool -K eth0 gro on")
            self.shell(name, f"ip address add 10.99.0.{number}/24 dev eth0", "ip link set eth0 up")

    def inside(self, machine: str) -> list[str]:
        return (["ip", "netns", "exec", self.spaces[machine]] if self.spaces else []) + [
            "taskset", "-c", ",".join(map(str, self.cores[machine]))]

    def run(self, machine: str, *words: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run(self.inside(machine) + list(map(str, words)), env=self.env, capture_output=True,
                              text=True, timeout=120)

    def shell(self, machine: str, *lines: str) -> None:
        for line in lines:
            if (done := self.run(machine, *line.split())).returncode:
                give_up(f"{line}: {done.stderr}")

    def start(self, machine: str, *words: object) -> Child:
        lifted = {"HOLLOWMERE_OVERBOOK": "1000"} if self.is_lifted or machine != "server" else {}
        with open(self.folder / f"{machine}.log", "a") as log:
            child = subprocess.Popen(self.inside(machine) + list(map(str, words)), stdin=subprocess.PIPE,
                                     stdout=subprocess.PIPE, stderr=log, text=True,
                                     env={**self.env, **lifted, "HOLLOWMERE_DIR": str(self.folder / machine)})
        self.ends.callback(child.wait)
        self.ends.callback(child.kill)
        return child

    def drops(self) -> int:
        ports = json.loads(self.run("switch", "ip", "-j", "-s", "link").stdout) if self.spaces else []
        return sum(port["stats64"]["tx"]["dropped"] for port in ports)

    def ask(self, *words: object) -> Json:
        return dict(json.loads(self.run("switch", BIN, *words, "-o", "json").stdout or "{}"))

    def up(self, plant: Json, machines: list[str]) -> dict[str, Child]:
        host = "10.99.0.1" if self.spaces else "127.0.0.1"
        certs, file = self.folder / "certs", self.folder / "plant.json"
        with socket.create_server(("127.0.0.1", 0)) as one, socket.create_server(("127.0.0.1", 0)) as two:
            peers, api = (f"{host}:{each.getsockname()[1]}" for each in (one, two))
        file.write_text(json.dumps(plant))
        self.shell("switch", f"{BIN} certs --dir {certs} --controllers {host} --plant {file}",
                   f"{BIN} init --data-dir {self.folder}/ledger --plant {file}")
        self.start("switch", BIN, "controller", "--data-dir", self.folder / "ledger", "--index", 0,
                   "--controllers", peers, "--api", api, "--credentials", certs / "controller-0")
        self.env.update(HOLLOWMERE_ENDPOINTS=f"https://{api}", HOLLOWMERE_CREDENTIALS=str(certs / "client"))
        for name in machines:
            (self.folder / name / "programs").mkdir(parents=True)
        return {name: self.start(name, BIN, "agent", "--nodes", name, "--controllers", peers,
                                 "--credentials", certs / f"agent-{name}",
                                 "--program-socket", self.folder / name / "programs/agent") for name in machines}


def usage(processes: list[Child]) -> Usage:
    """Threads of the idle priority only keep a core awake (docs/switches.md), and are counted apart."""
    sums: Usage = collections.defaultdict(float)
    for task in (task for process in processes for task in Path(f"/proc/{process.pid}/task").iterdir()):
        with contextlib.suppress(OSError):
            stat = (task / "stat").read_text().rpartition(") ")[2].split()
            seconds = int((task / "schedstat").read_text().split()[0]) / 1e9
            if int(stat[38]) == os.SCHED_IDLE:
                sums["spin"] += seconds
                continue
            wakes = int((task / "status").read_text().partition("\nvoluntary_ctxt_switches:")[2].split()[0])
            own = {"cores": seconds, "faults": int(stat[7]), "wakes": wakes, f"thread {task.name}": seconds}
            for key, value in own.items():
                sums[key] += value
    return sums


def busiest_of(use: Usage) -> float:
    return max([0, *(use[key] for key in use if key.startswith("thread"))])


def stolen_seconds(cores: list[int]) -> float:
    rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    return sum(int(rows[f"cpu{core}"][8]) for core in cores) / os.sysconf("SC_CLK_TCK")


def summed(players: list[Child], from_us: int, to_us: int) -> Sums:
    sums: Sums = collections.Counter()
    for player in players:
        print(from_us, to_us, file=player.stdin, flush=True)
        assert player.stdout is not None
        words = player.stdout.readline().split()
        for word, number in zip(words[::2], map(int, words[1::2])):
            sums[word] = max(sums[word], number) if word == "longest_us" else sums[word] + number
    return +sums


def trial(args: argparse.Namespace, folder: Path, ends: contextlib.ExitStack) -> bool:
    own = sorted(os.sched_getaffinity(0))
    usual = len(own) * 5 // 8 if args.path == "camera" else len(own) - 1 if args.hosted else len(own) * 3 // 7
    split = args.server_cores or max(1, usual)
    others = own[split:] or own
    wanted = math.ceil((args.chains or args.gbps * 385) / 100 if args.small else args.gbps / 4)
    chains = chains_for(args, [f"pc{number}" for number in range(args.senders or max(1, min(wanted, len(others))))])
    plant = plant_for(args, chains)
    machines = [node["id"] for node in plant["nodes"] if node["id"] != "switch" and "host" not in node]
    source = Path(__file__).with_name("players.c")
    if subprocess.run(["cc", "-O3", "-march=native", "-pthread", "-Isdk", "-o", folder / "players", source]).returncode:
        give_up("the programs did not compile")
    cores = {"switch": others, **{name: own[:split] if name == "server" else others for name in machines}}
    bed = Bed(args, folder, cores, ends)
    agents = bed.up(plant, machines)
    if args.ordinary:
        bed.env["ORDINARY"] = "1"
    if args.path == "camera":
        bed.env["CAMERA_CORES"] = ",".join(map(str, others))

    def attach(role: str, node: str, threads: int, names: list[str]) -> Child:
        in_python = args.sdk == "python" and role != "probe"
        players = ["env", "PYTHONPATH=sdk", sys.executable, "-B", source.with_suffix(".py")] if in_python else [
            folder / "players"]
        return bed.start(node if node in machines else "server", *players, role, node, threads, *names)

    def ends_of(role: str, some: list[Json]) -> list[Child]:
        by_node = collections.defaultdict(list)
        for chain in some:
            by_node[chain[role]].append(f"{chain['id']}:{chain['bytes']}")
        own_threads = role == "source" and not args.small  # so that no camera waits for another's picture
        return [attach(role, node, len(names) if own_threads else 1, names) for node, names in by_node.items()]

    lanes = plant["nodes"][0]["lanes"]
    apart = lanes if args.sdk == "python" and not args.small else 1  # Python has one thread in each process
    stages = [attach("stage", "server", 1 if args.small else lanes, ["check:0"] * (lanes // apart))
              for _ in range(apart)]
    urgent = [chain for chain in chains if chain.get("priority") == URGENT]
    sources, urgent_sinks = ends_of("source", chains), ends_of("sink", urgent)
    sinks = urgent_sinks + ends_of("sink", [chain for chain in chains if chain not in urgent])
    probe = attach("probe", "server", len(own), list(map(str, own)))
    for tries in itertools.count():
        if sum(each["processes"] for each in bed.ask("status").get("programs", [])) == 2 * len(chains) + lanes:
            break
        if tries == 100:
            give_up("the programs have not attached")
        time.sleep(0.2)
    (folder / "chains.json").write_text(json.dumps(chains))
    applied = bed.run("switch", BIN, "apply", "-f", folder / "chains.json", "--no-wait")
    names = {chain["spec"]["id"] for chain in bed.ask("get").get("chains", [])}
    admitted = [chain for chain in chains if chain["id"] in names]
    if len(admitted) < len(chains):
        said = applied.stdout + applied.stderr
        reason = next((line for line in said.splitlines() if "processor time" in line), said[-600:])
        print("refused:", reason.strip()[:600])

    applied_us = int(time.monotonic() * 1e6)
    time.sleep(args.warm_up)
    groups = {"server's agent": [agents["server"]], "other agents": [agents[name] for name in machines[1:]],
              "programs": [*stages, *sources, *sinks]}

    def sample() -> dict[str, Usage]:
        return {name: usage(members) for name, members in groups.items()}

    before, stolen, began = sample(), stolen_seconds(own), time.monotonic()
    watcher = args.during and subprocess.Popen(args.during, shell=True, env={
        **bed.env, **{f"PID_{name.upper()}": str(agent.pid) for name, agent in agents.items()}})
    time.sleep(args.seconds)
    after, stolen, lasted = sample(), stolen_seconds(own) - stolen, time.monotonic() - began
    time.sleep(0.4)  # the last deadlines
    from_us = int(began * 1e6)
    to_us = from_us + args.seconds * 1_000_000
    heard, early = summed(sinks, from_us, to_us), summed(sinks, applied_us, from_us)
    stalls = summed([probe], from_us, to_us)
    if watcher:
        watcher.wait()

    def due_of(some: list[Json]) -> int:
        return sum(args.seconds * 1_000_000 // one["period_us"] for one in some if args.all or one in admitted)

    for counts in (heard, early):
        del counts["longest_us"]
    print(f"{args.path} over {args.net}, MTU {args.mtu}: {len(admitted)} of {len(chains)} chains, "
          f"{len(machines)} agents, {due_of(chains)} frames due")
    own_row = next(row for row in bed.ask("status")["agents"] if "server" in row["serves"])
    print(f"booked {own_row.get('booked', 0):.0%} on {own_row.get('booked_on')}, by {own_row.get('machine')}")
    print(f"heard {dict(heard)}; in the warm-up {dict(early)}")
    used = {name: collections.defaultdict(float, {key: (value - before[name][key]) / lasted
                                                  for key, value in after[name].items()}) for name in groups}
    for name, use in used.items():
        print(f"{name}: {use['cores']:.2f} cores, busiest thread {busiest_of(use):.2f}, "
              f"keeping awake {use['spin']:.2f}, {use['wakes']:.0f} wake-ups and "
              f"{use['faults']:.0f} page faults a second")
    print(f"host: {stolen / lasted / len(own):.2%} stolen, {stalls['ok']} stalls over 1 ms, the longest "
          f"{stalls['longest_us'] / 1000:.1f} ms, {bed.drops()} packets dropped by the bridge")
    if urgent:
        print(f"the higher priority has {gbps_of(urgent):.2f} Gbit/s, and "
              f"{summed(urgent_sinks, from_us, to_us)['ok'] / max(due_of(urgent), 1):.3%} on time")
    frame_us = busiest_of(used["server's agent"]) * args.seconds * 1e6 / max(due_of(admitted), 1)
    print(f"a frame takes {frame_us:.1f} us of that agent's busiest thread")
    share = min(1, heard["ok"] / max(due_of(chains), 1))
    cores_used = [use["cores"] for use in used.values()]
    print(f"admitted {gbps_of(admitted):.2f} Gbit/s of {gbps_of(chains):.2f}, on time {share:.3%}, cores "
          f"{cores_used[0]:.2f} in the server's agent and {sum(cores_used):.2f} in all")
    return share >= 0.999 and not heard["corrupt"] and not early["corrupt"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--gbps", type=float, default=25, help="the frames' bytes that are offered [25]")
    parser.add_argument("--path", choices=["paced", "hosted", "camera", "small", "vplc"], default="paced")
    parser.add_argument("--seconds", type=int, default=20, choices=range(1, 601), metavar="1..600")
    parser.add_argument("--net", choices=["loopback", "bridge", "packets"], default="loopback")
    parser.add_argument("--sdk", choices=["c", "python"], default="c", help="of the programs")
    parser.add_argument("--ordinary", action="store_true", help="give stages and sinks no real-time priority")
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--lift", action="store_true", help="let the server be overbooked")
    parser.add_argument("--all", action="store_true", help="count the frames of refused chains as missed")
    parser.add_argument("--priorities", action="store_true", help="give every second chain a higher priority")
    parser.add_argument("--chains", type=int, help="offer so many chains, in place of --gbps")
    parser.add_argument("--batch", type=int, help="let so many small frames share a call of their stage")
    parser.add_argument("--senders", type=int,
                        help="PCs with an agent [one for each 4 Gbit/s or 100 small chains, up to their cores]")
    parser.add_argument("--server-cores", type=int, help="[three in seven; all but one for hosted cameras]")
    parser.add_argument("--window-us", type=int, help="the agents' send_window_us [the product's default]")
    parser.add_argument("--warm-up", type=float, default=3)
    parser.add_argument("--during",
                        help="a shell command to run meanwhile, such as a profiler. It gets PID_SERVER and PID_PC0")
    parser.add_argument("--logs", help="a folder to copy the logs to")
    args = parser.parse_args()
    args.small, args.hosted = args.path in ("small", "vplc"), args.path in ("hosted", "camera", "vplc")
    if not os.access(BIN, os.X_OK):
        give_up(f"there is no {BIN}: run this from a checkout's root, after `make`")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory(prefix="ingest-") as folder, contextlib.ExitStack() as ends:
        if args.logs:
            os.makedirs(args.logs, exist_ok=True)
            ends.callback(lambda: [shutil.copy(log, args.logs) for log in Path(folder).glob("*.log")])
        passed = trial(args, Path(folder), ends)
    sys.exit(0 if passed else 1)


if __name__ == "__main__":
    main()
