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


def sample(machine: Machine, spent: dict[str, int], totals: Counter[str]) -> Json:
    """`totals` has the milliseconds by the threads' names, and never falls."""
    for name, pid in machine.pids().items():
        with contextlib.suppress(OSError):
            for task in Path(f"/proc/{pid}/task").iterdir():
                thread = (task / "comm").read_text().strip()
                now = int((task / "schedstat").read_text().split()[0]) // 1_000_000
                totals[name.split("-")[0] if thread == "hollowmere" else thread] += now - spent.get(task.name, 0)
                spent[task.name] = now
    return {"at": round(time.time(), 3), "threads": dict(+totals),
            "ticks": [int(count) for count in Path("/proc/stat").read_text().split()[1:9]],
            "bytes": max(column("/proc/net/dev", 9, 2)), "packets": max(column("/proc/net/dev", 10, 2)),
            "disk_ms": max(column("/proc/diskstats", 12), default=0)}


def measure(machine: Machine, until: float, path: Path) -> None:
    cores = sorted(os.sched_getaffinity(0))
    spent: dict[str, int] = {}
    totals: Counter[str] = Counter()
    rows = []
    with multiprocessing.Pool(2) as pool:
        stalls = pool.starmap_async(stalls_of, [(cores[0], until), (cores[-1], until)], 1)
        while (now := time.time()) < until:
            rows.append(sample(machine, spent, totals))
            sleep_until(now + (0.1 if machine.is_controller else 1))
        save(path, {"index": machine.index, "cores": len(cores), "rows": rows, "stalls": stalls.get()})
