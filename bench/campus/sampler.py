"""Measures one machine: where its processor time goes, what it sends, and how long it stalls."""
import contextlib
import multiprocessing
import os
import time
from collections import Counter
from pathlib import Path

from layout import Json, save, sleep_until
from machine import Machine

NAP_S = 0.004
NETWORK_COUNTS = ("Tcp:InSegs", "Tcp:OutSegs", "Tcp:RetransSegs", "Tcp:ActiveOpens", "Tcp:PassiveOpens",
                  "Udp:InDatagrams", "Udp:OutDatagrams", "Udp:RcvbufErrors")


def stalls_of(core: int, until: float) -> list[tuple[float, int]]:
    """When a task above all of ours woke over 4 ms late, and by how many ms. Only the host can cause that."""
    os.sched_setaffinity(0, [core])
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(50))
    stalls = []
    while (before := time.time()) < until:
        time.sleep(NAP_S)
        if (late := time.time() - before - NAP_S) > NAP_S:
            stalls.append((round(before, 3), round(late * 1e3)))
    return stalls


def column(path: str, number: int, skipped: int = 0) -> list[int]:
    return [int(line.replace(":", " ").split()[number]) for line in Path(path).read_text().splitlines()[skipped:]]


def network_counts() -> dict[str, int]:
    """The kernel's, such as `Tcp:RetransSegs`. Its file has a line of names before each line of counts."""
    lines = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    counts = {names[0] + name: int(count) for names, row in zip(lines[::2], lines[1::2])
              for name, count in zip(names[1:], row[1:])}
    return {name: counts[name] for name in NETWORK_COUNTS} | {"dropped": sum(column("/proc/net/dev", 12, 2))}


class Threads:
    """By the threads' names, the milliseconds that they have computed and waited for a core. Neither ever falls."""

    def __init__(self, machine: Machine):
        self.machine = machine
        self.totals: dict[str, Counter[str]] = {"threads": Counter(), "waited": Counter()}
        self.known: dict[tuple[str, str], int] = {}

    def read(self) -> Json:
        for name, pid in self.machine.pids().items():
            with contextlib.suppress(OSError):
                for task in Path(f"/proc/{pid}/task").iterdir():
                    thread = (task / "comm").read_text().strip().replace("hollowmere", name.split("-")[0])
                    for kind, nanoseconds in zip(self.totals, (task / "schedstat").read_text().split()):
                        now = int(nanoseconds) // 1_000_000
                        self.totals[kind][thread] += now - self.known.get((task.name, kind), 0)
                        self.known[task.name, kind] = now
        return {kind: dict(+totals) for kind, totals in self.totals.items()}


def sample(threads: Threads) -> Json:
    return {"at": round(time.time(), 3), **threads.read(), "network": network_counts(),
            "ticks": [int(count) for count in Path("/proc/stat").read_text().split()[1:9]],
            "bytes": max(column("/proc/net/dev", 9, 2)), "packets": max(column("/proc/net/dev", 10, 2)),
            "disk_ms": max(column("/proc/diskstats", 12), default=0)}


def measure(machine: Machine, until: float, path: Path) -> None:
    cores = sorted(os.sched_getaffinity(0))
    threads = Threads(machine)
    rows = []
    with multiprocessing.Pool(2) as pool:
        stalls = pool.starmap_async(stalls_of, [(cores[0], until), (cores[-1], until)], 1)
        while (now := time.time()) < until:
            rows.append(sample(threads))
            sleep_until(now + (0.1 if machine.is_controller else 1))
        save(path, {"index": machine.index, "cores": len(cores), "rows": rows, "stalls": stalls.get()})
