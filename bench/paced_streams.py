#!/usr/bin/env python3
"""What pacing costs a server that takes in many streams across a passive switch, and sends each of them on.

Run it from a checkout's root, on a quiet machine. It gives the share of a core that the server's carrier and wire
threads take. On loopback that includes the kernel's work of delivering what the server sends.
The agents may be overbooked."""
import argparse
import collections
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BIN = os.environ.get("HOLLOWMERE_BIN", "build/bin/hollowmere")
PERIOD_US = 100_000
WARM_UP_S = 2  # the chains start, and their first frames pay for the pages of their memory
# One process plays all cameras, or all sinks. They touch only the two ends of a frame.
PROGRAM = """
import hollowmere as hm, os, sys, threading, time
def source(chain):
    for turn in hm.source("cam", chain):
        turn.output[:8] = turn.output[-8:] = turn.instance.to_bytes(8, "little")
        turn.done(len(turn.output))
def stage(name):
    for turn in hm.stage("server", name):
        turn.output[:8], turn.output[-8:] = turn.input[:8], turn.input[-8:]
        turn.done(len(turn.output))
def sink(chain):
    for result in hm.sink("plc", chain):
        name = result.instance.to_bytes(8, "little")
        word = result.cause or ("on_time" if result.payload[:8] == name == result.payload[-8:] else "corrupt")
        os.write(1, f"{time.monotonic()} {word}\\n".encode())
for name in sys.argv[2:]:
    threading.Thread(target=globals()[sys.argv[1]], args=(name,)).start()
"""


def plant(mtu: int) -> dict[str, object]:
    hosts = {"cam": {"kind": "device"}, "plc": {"kind": "device"}, "server": {"kind": "edge"}}
    nodes: list[dict[str, object]] = [{"id": name, **kind, "jitter": "host"}
                                      for name, kind in hosts.items()]
    nodes[-1]["lanes"] = 2
    nodes.append({"id": "switch", "kind": "switch", "passive": True, "buffer_bytes": 32_000_000})
    return {"cycle_us": PERIOD_US, "slot_us": 125, "mtu": mtu, "jitter": {"host": {"exponential_p99_us": 4000}},
            "nodes": nodes, "links": [{"id": f"to-{name}", "a": name, "b": "switch", "mbps": 25_000} for name in hosts]}


def carrier_seconds(cluster: Path) -> float:
    for name in Path("/proc").glob("[0-9]*/task/*/comm"):
        try:
            words = (name.parent / "cmdline").read_text().split("\0") if name.read_text() == "carrier\n" else []
        except OSError:
            continue  # it has ended
        if "server" in words and any(str(cluster) in word for word in words):
            tasks = [task for task in name.parent.parent.iterdir()
                     if (task / "comm").read_text() in ("carrier\n", "wire\n", "copier\n")]
            return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9
    sys.exit("the server's carrier is not running")


def stolen_seconds() -> float:
    """The time for which a hypervisor has kept this process's cores waiting."""
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = map(str.split, Path("/proc/stat").read_text().splitlines())
    return sum(int(row[8]) for row in rows if row[0] in own) / os.sysconf("SC_CLK_TCK")


def await_programs(count: int, env: dict[str, str]) -> None:
    for _ in range(300):
        status = subprocess.run([BIN, "status", "-o", "json"], env=env, stdout=subprocess.PIPE).stdout
        if sum(program["processes"] for program in json.loads(status)["programs"]) == count:
            return
        time.sleep(0.1)
    sys.exit("the programs have not attached")


def trial(streams: int, mbps: int, mtu: int, seconds: float, folder: Path) -> str:
    env = dict(os.environ, HOLLOWMERE_OVERBOOK="1000", HOLLOWMERE_DIR=str(folder / "cluster"),
               PYTHONPATH=str(Path("sdk").resolve()))
    size, names = mbps * PERIOD_US // 8, [f"c{number}" for number in range(streams)]
    chains = [{"id": name, "attached": True, "source": "cam", "sink": "plc", "deadline_us": 4 * PERIOD_US,
               "bytes": size, "stages": [{"program": "ends", "wcet_us": 1000, "out_bytes": size}]} for name in names]
    (folder / "plant.json").write_text(json.dumps(plant(mtu)))
    (folder / "chains.json").write_text(json.dumps(chains))
    programs: list[subprocess.Popen[bytes]] = []

    def command(*words: object) -> None:
        subprocess.run([BIN, *map(str, words)], env=env, stdout=subprocess.DEVNULL, check=True)

    command("up", folder / "plant.json", "--dir", folder / "cluster", "--agents", 3)
    try:
        with open(folder / "heard", "a") as log:
            for words in (["source", *names], ["stage", "ends"], ["stage", "ends"], ["sink", *names]):
                programs.append(subprocess.Popen([sys.executable, "-B", "-c", PROGRAM, *words], env=env, stdout=log))
        await_programs(2 * streams + 2, env)
        command("apply", "-f", folder / "chains.json", "--no-wait")
        time.sleep(WARM_UP_S)
        stolen = stolen_seconds()
        began, used = time.monotonic(), carrier_seconds(folder / "cluster")
        time.sleep(seconds)
        ended, used = time.monotonic(), carrier_seconds(folder / "cluster") - used
        stolen = stolen_seconds() - stolen
    finally:
        for program in programs:
            program.kill()
            program.wait()
        command("down")
    lines = [line.split() for line in (folder / "heard").read_text().splitlines()]
    heard = collections.Counter(word for when, word in lines if began <= float(when) < ended)
    return f"{used / (ended - began):.0%} of a core, {dict(heard)}, {stolen:.2f} s stolen from its cores"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("loads", nargs="*", default=["24x20", "1x950", "50x20", "4x1000"],
                        help="streams, and the Mbit/s of each")
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--seconds", type=float, default=10)
    args = parser.parse_args()
    for load in args.loads:
        streams, mbps = map(int, load.split("x"))
        with tempfile.TemporaryDirectory(prefix="paced-") as folder:
            print(f"{load} Mbit/s: {trial(streams, mbps, args.mtu, args.seconds, Path(folder))}", flush=True)


if __name__ == "__main__":
    main()
