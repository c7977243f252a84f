"""Watches a cluster that machines.py has started, and then checks its ledger.

    machines_watch.py DIR --start TIME --seconds 60 [--faults FAULT...]

The faults are those given to `machines.py pause`, or done at those times in any other way. Each gets a row, which
outage.py explains. All but the outages rest on the machines' wall clocks. With no fault, it lists the false alarms.
"""
import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from machines_site import BINARY, PAUSE_S, Site, fault, sleep_until
from outage import Fault, Row, Timeline, Watcher


def displacements(timelines: dict[str, Timeline]) -> list[list[float]]:
    """The times at which chains became displaced, in groups that had one cause."""
    groups: list[list[float]] = []
    for at in sorted(at for timeline in timelines.values() for (_, before), (at, after) in zip(timeline, timeline[1:])
                     if before["state"] != "displaced" == after["state"]):
        if not groups or at - groups[-1][-1] > 0.1:
            groups.append([])
        groups[-1].append(at)
    return groups


def delivery(site: Site, controller: int) -> dict[str, Any]:
    return {row["id"]: row for row in site.get("/v1/delivery", controller)["chains"]}


def follow_fault(site: Site, wall_time: float, hosts: list[str], lasts: float) -> Fault:
    done = Fault(",".join(hosts), [node for agent in site.agents if agent["host"] in hosts for node in agent["nodes"]])
    sleep_until(wall_time - 0.7)
    leader = site.get("/v1/cluster")["leader"]
    spared = next(index for index, host in enumerate(site.controllers) if index != leader and host not in hosts)
    done.before = delivery(site, spared)
    done.at = time.monotonic() + wall_time - time.time()
    done.until = done.at + lasts
    sleep_until(wall_time + lasts - 0.4)
    done.after = delivery(site, spared)
    return done


def verify(site: Site) -> None:
    with tempfile.NamedTemporaryFile() as ledger:
        Path(ledger.name).write_bytes(site.read("/v1/ledger"))
        subprocess.run([BINARY, "verify", site.folder / "plant.json", ledger.name], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--start", type=float, required=True)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--faults", type=fault, nargs="*", default=[])
    parser.add_argument("--lasts", type=float, default=PAUSE_S, help="for how many seconds each fault is watched")
    options = parser.parse_args()
    site = Site(options.dir)
    plant = json.loads((site.folder / "plant.json").read_text())
    watcher = Watcher(site.get("/v1/ledger"), site.token, site.connect, len(site.controllers))
    alarms = site.get("/v1/cluster")["counters"]["false_alarms"]
    faults = [follow_fault(site, options.start + seconds, hosts, options.lasts) for seconds, hosts in options.faults]
    sleep_until(options.start + options.seconds)
    timelines = watcher.timelines()
    totals = {kind: Row(plant) for kind in ("without the leader", "with the leader")}
    for done in faults:
        row = Row(plant)
        for one in (row, totals["with the leader" if "leader" in done.kind else "without the leader"]):
            one.add(done, timelines)
        print(done.kind, row)
    for kind, row in totals.items():
        if row.counts:
            print(kind, row)
    if not faults:
        wall = time.time() - time.monotonic()
        print(json.dumps({"suspected_links": site.get("/v1/cluster")["counters"]["false_alarms"] - alarms,
                          "displaced": [(round(wall + group[0], 2), len(group))
                                        for group in displacements(timelines)]}))
    verify(site)


if __name__ == "__main__":
    main()
