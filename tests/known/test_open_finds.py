"""Runs the scripts that finds/open.txt lists. Each shows one open bug on real processes, and is expected to fail.

A script exits with 1 if its bug shows, with 0 if it does not, and with 2 if its set-up failed. Start one from
the repository's root; `--control` leaves its trigger out. $BUGS picks some by their numbers, and `all` picks all.
Without it, those that show only by chance are left out: they pass whether or not their bug shows.
"""
import os
import queue
import subprocess
import sys
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harness
from known import demand, expected_failure

FINDS = Path(__file__).resolve().parent / "finds"
CORES_IN_LANE, SCRIPTS_IN_LANE = 4, 2
# The scripts beside it can spoil a scene, so one that has not shown its bug has so many more tries alone.
TRIES_ALONE = 3


def open_bugs():
    rows = (line.partition("#")[0].split() for line in (FINDS / "open.txt").read_text().splitlines())
    picked = set(os.environ.get("BUGS", "").split())
    return [row for row in rows if row and (picked & {row[0], "all"} if picked else "by_chance" not in row)]


def run_script(script, cores):
    """Its exit code and its last line. Python's own exit code for an exception is no sign of the bug."""
    done = subprocess.run(["timeout", "--kill-after=30", "240", "taskset", "-c", cores, sys.executable, FINDS / script],
                          cwd=FINDS.parents[2], capture_output=True, text=True, errors="replace",
                          env={**os.environ, "HOLLOWMERE_BIN": str(harness.BINARY), "PYTHONDONTWRITEBYTECODE": "1"})
    last = (done.stdout.strip() or "no output").splitlines()[-1]
    if done.returncode == 0 or (done.returncode == 1 and last.startswith("BUG")):
        return done.returncode, last
    return 2, f"{last}\n{done.stderr[-1000:]}"


@unittest.skipIf(os.geteuid() != 0, "the scripts make network namespaces, which takes root")
class OpenFinds(unittest.TestCase):
    def setUp(self):
        cores, self.lanes = sorted(os.sched_getaffinity(0)), queue.Queue()
        for first in [*range(0, max(len(cores) - CORES_IN_LANE, 0) + 1, CORES_IN_LANE)] * SCRIPTS_IN_LANE:
            self.lanes.put(",".join(map(str, cores[first:first + CORES_IN_LANE])))

    def try_once(self, row):
        cores, began = self.lanes.get(), time.monotonic()
        code, words = run_script(row[1], cores)
        self.lanes.put(cores)
        return code, f"{words} ({time.monotonic() - began:.0f} s)"

    def try_to_show(self, rows):
        """Each one's exit code and last words."""
        with ThreadPoolExecutor(self.lanes.qsize()) as pool:
            outcomes = list(pool.map(self.try_once, rows))
        for index, row in enumerate(rows):
            for _ in range(TRIES_ALONE):
                if outcomes[index][0] == 1 or (outcomes[index][0] == 0 and "by_chance" in row):
                    break
                print(f"{row[0]} is tried again, after: {outcomes[index][1]}", flush=True)
                outcomes[index] = self.try_once(row)
        return outcomes

    def test_each_open_bug_shows(self):
        def judge(_):
            self.assertIn(code, (0, 1), f"the set-up has failed: {words}")
            demand(code == 0, words)

        rows = open_bugs()
        self.assertTrue(rows)
        for row, (code, words) in zip(rows, self.try_to_show(rows)):
            with self.subTest(row[0]):
                expected_failure(row[0], by_chance="by_chance" in row)(judge)(self)
