"""Runs local clusters under load and faults, one for each seed, and checks their records.

    make test-programs
    python3 tests/faults/campaign.py --dir /tmp/campaign --seeds 1 20 --seconds 60 --parallel 4 --timed

Runs with odd seeds also fill the log, so that snapshots are taken and sent.
The folder of a run with a violation is kept, with its record and logs.
"""
import argparse
import os
import shutil
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from math import inf
from pathlib import Path

import arena
import check
import ring
from checker.coverage import coverage
from checker.faults import WALL_CLOCK
from checker.history import History
from checker.record import Record, load
from checker.rules.repairs import repair_times
from clients import Ballast
from injector import inject, mixed_stages
from local_cluster import LocalCluster
from recorder import Recorder
from silences import silent_stages
from single_failures import single_stages
from stalls import StallMeter


def stall_meter(cluster):
    def watched():
        return [(os.getpid(), "recorder", []), *((process.pid, "controller", []) for process in cluster.controllers),
                *((process.pid, "agent", process.entry["nodes"]) for process in cluster.agents)]

    return StallMeter(cluster.folder / "stalls.jsonl", cluster.folder / "synced", watched)


def has_snapshot(folder):
    return any(b"snapshot_taken" in log.read_bytes() for log in folder.glob("cluster/logs/control*"))


def fill_the_log(cluster, folder):
    """A slow build takes too little ballast while the faults last."""
    end = time.monotonic() + 180
    with closing(cluster.access.endpoint(0)) as endpoint:
        for _ in range(2000):
            if has_snapshot(folder) or time.monotonic() > end:
                return
            endpoint.call(*Ballast.call())


def record_run(folder, seed, seconds, controllers=3, tls=True, stages=mixed_stages, timed_changes=False):
    """Wall clocks jump all the time, except with timed changes, which rightly depend on them."""
    plant = ring.plant() if stages is single_stages else arena.plant()
    with LocalCluster(folder, plant, controllers, tls, restless_clocks=not timed_changes) as cluster:
        with (Record(folder / "record.jsonl") as record, stall_meter(cluster),
              Recorder(cluster.access, record, seed, ballast=seed % 2, timed_changes=timed_changes)):
            if not timed_changes:
                record.add("fault", how=WALL_CLOCK, controllers=[], nodes=[], links=[], start=0, end=inf)
            inject(stages(cluster, record, seed), record, seconds)
            if seed % 2:
                fill_the_log(cluster, folder)
    return History(load(*folder.glob("*.jsonl")))


def _run_and_check(options, seed):
    folder = options.dir / f"seed-{seed}"
    shutil.rmtree(folder, ignore_errors=True)
    history = record_run(folder, seed, options.seconds, options.controllers, options.tls, options.stages,
                         options.changeovers)
    found = check.findings(history, options.timed)
    print(f"seed {seed}: {len(history.faults.all)} faults, {check.describe(found)}", flush=True)
    if not check.broken(found) and not options.keep:
        shutil.rmtree(folder)
    return coverage(history), repair_times(history), len(check.broken(found))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--seeds", type=int, nargs=2, default=[1, 1], metavar=("FIRST", "LAST"))
    parser.add_argument("--seconds", type=float, default=60, help="of faults, for each seed")
    parser.add_argument("--parallel", type=int, default=1, help="clusters side by side; each needs about two cores")
    parser.add_argument("--controllers", type=int, default=3)
    parser.add_argument("--no-tls", dest="tls", action="store_false")
    parser.add_argument("--silences", dest="stages", action="store_const", const=silent_stages, default=mixed_stages,
                        help="in place of the usual faults, those of silences.py; best with five controllers")
    parser.add_argument("--protection", dest="stages", action="store_const", const=single_stages,
                        help="in place of the usual plant and faults, those of ring.py and single_failures.py")
    parser.add_argument("--changeovers", action="store_true",
                        help="also set changes for a time, cancel and commit open ones, and ask for readmit")
    parser.add_argument("--timed", action="store_true", help="as in check.py")
    parser.add_argument("--keep", action="store_true", help="keep the folders of good runs too")
    options = parser.parse_args()
    with ProcessPoolExecutor(options.parallel) as pool:
        seeds = range(options.seeds[0], options.seeds[1] + 1)
        counts, repairs, violations = zip(*pool.map(partial(_run_and_check, options), seeds))
    print(check.tabulate(sum(counts, Counter())))
    print("until a chain runs again or is revoked:", check.spread(sum(repairs, [])))
    print(f"{sum(violations)} violations")
    return any(violations)


if __name__ == "__main__":
    sys.exit(main())
