"""Records when processes had to wait for a core, and when the disk was slow. A fault that stops one does not count.

The meter is a process of its own, so that a busy recorder cannot hold it up.
"""
import json
import os
import select
import subprocess
import sys
import threading
import time
from contextlib import suppress
from math import ceil
from pathlib import Path

from checker.faults import DROPPED_S, SUSPECT_S, periods_in
from checker.record import Record, now

LOOK_EVERY_S = 0.02
LEAST_S = {"agent": 0.001, "program": 0.005, "controller": 0.02, "recorder": 0.02, "disk": 0.05}
# A node allows a keep-alive the first of these. After stalls it waits twice their length, up to the second.
KEEP_ALIVE_SLACK_S, MOST_PATIENCE_S = 0.004, 0.062


class StallMeter:
    """`watched()` lists each process's pid, its kind and the nodes that depend on it."""

    def __init__(self, path, disk, watched):
        self._argv, self._watched = [sys.executable, "-B", __file__, path, disk], watched
        self._path = Path(path)
        self._done, self._thread = threading.Event(), threading.Thread(target=self._inform)

    def _inform(self):
        with subprocess.Popen(self._argv, stdin=subprocess.PIPE, bufsize=0) as meter:
            told = None
            while not self._done.wait(LOOK_EVERY_S):
                if (watched := self._watched()) != told:
                    meter.stdin.write(json.dumps(told := watched).encode() + b"\n")

    def _of_agents(self):
        time.sleep(2 * LOOK_EVERY_S)  # for one that has only just ended
        stalls = map(json.loads, self._path.read_text().split("\n")[:-1] if self._path.exists() else [])
        return [stall for stall in stalls if stall["of"] == "agent"]

    def may_have_raised_alarms(self):
        return any(stall["seconds"] >= SUSPECT_S for stall in self._of_agents())

    def cycles_dropped(self, period_us=10_000):
        """The most that the stalls so far can have cost a simulated chain. Short ones cost nothing."""
        return periods_in(self._of_agents(), DROPPED_S, period_us / 1e6)

    def cycles_added_to_gap(self, period_us=10_000):
        """The same for a chain that has switched to a fallback, which short stalls delay too."""
        longest_s = max((one["seconds"] for one in self._of_agents() if one["seconds"] > KEEP_ALIVE_SLACK_S), default=0)
        delay_s = min(longest_s, DROPPED_S) + min(2 * longest_s, MOST_PATIENCE_S)
        return ceil(delay_s * 1e6 / period_us) + self.cycles_dropped(period_us)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._done.set()
        self._thread.join()


def _stolen_s():
    """By core: for how long the machine's own host has run something else."""
    lines = (line.split() for line in Path("/proc/stat").read_text().splitlines()[1:] if line.startswith("cpu"))
    return {words[0][3:]: int(words[8]) / os.sysconf("SC_CLK_TCK") for words in lines}


class Thread:
    """The kernel counts how long each has waited for a core."""

    def __init__(self, tid):
        self._tid, self._file = tid, open(f"/proc/{tid}/task/{tid}/schedstat", "rb", buffering=0)
        self._waited_s, self._behind_s = self._total_s(), 0

    def _total_s(self):
        return int(os.pread(self._file.fileno(), 100, 0).split()[1]) / 1e9

    def stall_s(self, stolen):
        """One that waits most of the time falls ever further behind. One that yields to all others does not count."""
        before, self._waited_s = self._waited_s, self._total_s()
        late = self._waited_s - before
        if stolen:
            late += stolen.get(Path(f"/proc/{self._tid}/stat").read_text().rpartition(")")[2].split()[36], 0)
        if late < min(LEAST_S.values()) or os.sched_getscheduler(self._tid) == os.SCHED_IDLE or (
                os.getpriority(os.PRIO_PROCESS, self._tid) > os.getpriority(os.PRIO_PROCESS, 0)):
            late = 0
        stall_s = self._behind_s + late
        self._behind_s = stall_s if late > 0.75 * LOOK_EVERY_S else 0
        return stall_s if late else 0

    def __del__(self):
        if hasattr(self, "_file"):
            self._file.close()


def _longest_s(pid, threads, stolen):
    longest = 0
    with suppress(OSError):
        for tid in map(int, os.listdir(f"/proc/{pid}/task")):
            with suppress(OSError, IndexError):
                if tid not in threads:
                    threads[tid] = Thread(tid)
                longest = max(longest, threads[tid].stall_s(stolen))
    return longest


def _watch_processes(record):
    watched, threads, stolen_before = [], {}, _stolen_s()
    orders = open(sys.stdin.fileno(), "rb", buffering=0)
    own, asleep_s = Thread(os.getpid()), now() - time.thread_time()
    while True:
        if select.select([orders], [], [], LOOK_EVERY_S)[0]:
            if not (line := orders.readline()):
                return
            watched = json.loads(line)
            threads = {pid: threads.get(pid, {}) for pid, _, _ in watched}
        total = _stolen_s()
        stolen = {core: seconds - stolen_before[core] for core, seconds in total.items()
                  if seconds > stolen_before[core]}
        stolen_before = total
        # No counter shows a pause of the whole machine. It makes the meter late, though that has not waited for a core.
        before_s, asleep_s = asleep_s, now() - time.thread_time()
        paused_s = asleep_s - before_s - own.stall_s(stolen)
        paused_s = paused_s if paused_s > 1.5 * LOOK_EVERY_S else 0
        for pid, of, nodes in watched:
            if (seconds := paused_s + _longest_s(pid, threads[pid], stolen)) >= LEAST_S[of]:
                record.add("stall", of=of, nodes=nodes, seconds=round(seconds, 4), at=now())


def _watch_disk(record, path):
    file = os.open(path, os.O_CREAT | os.O_WRONLY)
    while True:
        before = now()
        os.pwrite(file, bytes(512), 0)
        os.fdatasync(file)
        if (seconds := now() - before) >= LEAST_S["disk"]:
            record.add("stall", of="disk", nodes=[], seconds=seconds, at=now())
        time.sleep(0.1)


if __name__ == "__main__":
    stalls = Record(sys.argv[1])
    if sys.argv[2]:
        threading.Thread(target=_watch_disk, args=(stalls, sys.argv[2]), daemon=True).start()
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    _watch_processes(stalls)
