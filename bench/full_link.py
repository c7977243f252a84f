#!/usr/bin/env python3
"""Measures puts while event streams want more than the network has. Run it as root.

    bench/full_link.py

The cluster runs in a network namespace of its own, whose loopback carries 100 Mbit/s. A client moves 500 chains a
second, and 60 watchers follow the events. HOLLOWMERE names another program than the one in build/.
"""
from __future__ import annotations

import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from bystander import Job, puts, spread, workload
from harness import Cluster
from open_loop import Load

WATCHERS = 60
NARROW_LOOPBACK = """ip link set lo up mtu 1500
tc qdisc add dev lo root handle 1: tbf rate 100mbit burst 16k limit 1m
tc qdisc add dev lo parent 1:1 pfifo_fast"""


def measure(folder: Path) -> None:
    plant, chains = workload(Job(str, full=False), folder)
    with Cluster(folder, plant, agents=1, traffic=0.01) as cluster:
        cluster.call("POST", "/v1/changeovers", puts(chains))
        watchers = [subprocess.Popen(["curl", "-sN", "-H", f"Authorization: Bearer {cluster.token}",
                                      cluster.urls[index % 3] + "/v1/events"], stdout=subprocess.DEVNULL)
                    for index in range(WATCHERS)]
        try:
            time.sleep(1)
            answers = Load(cluster.urls, cluster.token, chains, 8, per_second=500).run()
        finally:
            for watcher in watchers:
                watcher.kill()
        print(json.dumps({"p50_p99_longest_ms": spread([answer.waited_ms for answer in answers]),
                          "statuses": Counter(answer.status for answer in answers)}))


def main() -> None:
    if sys.argv[1:] != ["--inside"]:
        os.execvp("unshare", ["unshare", "--net", "sh", "-ec", f'{NARROW_LOOPBACK}\nexec "$@"', "sh",
                              sys.executable, __file__, "--inside"])
    with tempfile.TemporaryDirectory() as folder:
        measure(Path(folder))


if __name__ == "__main__":
    main()
