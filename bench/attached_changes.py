#!/usr/bin/env python3
"""Makes random changes of attached chains on full nodes of one lane, with real programs and numbered frames.

Ballast chains keep the nodes so full that one more is refused. A change that needs room for a second grant retires some
in the same atomic changeover, and ballast then takes whatever is left. It exits with 1 if a frame has not reached its
sink once and in order, a sink has seen programs alternate, or a lane has run two turns at a time.
"""
from __future__ import annotations

import argparse
import collections
import contextlib
import itertools
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[1] / "tests/e2e"))
sys.path.insert(0, str(Path(__file__).parents[1] / "sdk"))
import harness  # noqa: E402
import hollowmere  # noqa: E402
from harness import Cluster, Json  # noqa: E402

PERIOD_US = 100_000
SLOT_US = 1_000
WCET_US = 20_000
WORK_S = 0.008
EDGES = ["edge-1", "edge-2", "edge-3"]
PROGRAMS = ["v1", "v2", "v3"]
CHAINS = [f"c{number}" for number in range(8)]
BALLAST = [f"b{number}" for number in range(22)]
KINDS = ["program", "size", "phase", "period", "node", "protection"]


def serve(directory: str, role: str, node: str, name: str) -> None:
    """One program. It prints a JSON line for each turn or result."""
    for number, item in enumerate(getattr(hollowmere, role)(node, name, directory)):
        line: Json = {"instance": item.instance}
        if role == "source":
            item.send(number.to_bytes(8, "little"))
        elif role == "stage":
            line["from"] = hollowmere.now_us()
            time.sleep(WORK_S)
            line["until"] = hollowmere.now_us()
            item.send(bytes(item.input))
        elif item.cause:
            line["cause"] = item.cause
        else:
            line.update(number=int.from_bytes(item.payload, "little"), program=item.program)
        print(json.dumps(line), flush=True)


def plant() -> Json:
    layout = harness.plant(len(EDGES), 1, cycle_us=PERIOD_US, hyperperiod_us=2 * PERIOD_US, slot_us=SLOT_US,
                           jitter={"host": {"table": [[40_000, 0]]}})
    for part in layout["links"] + [node for node in layout["nodes"] if node["kind"] == "edge"]:
        part["jitter"] = "host"
    return layout


def first_spec(name: str, period_us: int = PERIOD_US) -> Json:
    return {"id": name, "source": "cam-1", "sink": "plc-1", "deadline_us": 8 * PERIOD_US, "bytes": 1000,
            "period_us": period_us, "attached": True,
            "stages": [{"program": PROGRAMS[0], "wcet_us": WCET_US, "out_bytes": 8}]}


def changed(before: Json, kind: str, chance: random.Random) -> Json:
    spec: Json = {**before, "stages": [dict(before["stages"][0])]}
    if kind == "program":
        spec["stages"][0]["program"] = chance.choice(PROGRAMS)
    elif kind == "size":
        spec["bytes"] = 1000 * chance.randint(1, 20)
    elif kind == "phase":
        spec["release_us"] = SLOT_US * chance.randrange(spec["period_us"] // SLOT_US)
    elif kind == "period":
        spec["period_us"] = 3 * PERIOD_US - spec["period_us"]
        spec.pop("release_us", None)
    elif kind == "node":
        spec["stages"][0]["on"] = chance.choice([EDGES, *([edge] for edge in EDGES)])
    else:
        spec["protection"] = "none" if spec.get("protection") == "edge" else "edge"
    return spec


class Works:
    def __init__(self, cluster: Cluster, seed: int):
        self.cluster = cluster
        self.chance = random.Random(seed)
        self.specs = {name: first_spec(name) for name in CHAINS}
        self.programs = {name: [PROGRAMS[0]] for name in CHAINS}
        self.spare = collections.deque(BALLAST)
        self.ballast: list[str] = []
        self.made: collections.Counter[str] = collections.Counter()
        self.refused = 0
        self.booked: list[float] = []

    def put(self, spec: Json, retires: list[str]) -> bool:
        changes = [*({"op": "retire", "id": name} for name in retires), {"op": "put", "chain": spec}]
        return self.cluster.request("POST", "/v1/changeovers", {"changes": changes, "atomic": True}).status == 200

    def fill(self) -> None:
        """Until not even a turn in every other period fits."""
        for period_us in (PERIOD_US, 2 * PERIOD_US):
            while self.put(first_spec(self.spare[0], period_us), []):
                self.ballast.append(self.spare.popleft())

    def share_booked(self) -> float:
        """Of the lanes' slots, by grants and fallbacks."""
        slots = 2 * PERIOD_US // SLOT_US
        taken: set[tuple[str, int]] = set()
        for status in self.cluster.get("/v1/ledger")["chains"]:
            for grant in status["grants"] + status.get("fallbacks", []):
                period = grant.get("spec", status["spec"]).get("period_us", PERIOD_US) // SLOT_US
                runs = [(hop["node"], run) for hop in grant["hops"] if "node" in hop for run in hop["runs"]]
                taken.update((node, (first + slot + repeat) % slots) for node, (first, count, _) in runs
                             for slot in range(count) for repeat in range(0, slots, period))
        return len(taken) / (slots * len(EDGES))

    def change(self) -> None:
        name = self.chance.choice(CHAINS)
        kind = min(self.chance.sample(KINDS, 2), key=lambda each: self.made[each])
        spec = changed(self.specs[name], kind, self.chance)
        if spec == self.specs[name] or self.cluster.status(name)["state"] != "running":
            return time.sleep(0.01)
        leaving = self.chance.sample(self.ballast, len(self.ballast))
        count = next((count for count in range(min(4, len(leaving)) + 1) if self.put(spec, leaving[:count])), None)
        if count is None:
            self.refused += 1
            return self.fill()
        self.ballast = leaving[count:]
        self.spare.extend(leaving[:count])
        self.specs[name] = spec
        self.programs[name].append(spec["stages"][0]["program"])
        self.made[kind] += 1
        self.fill()
        self.booked.append(self.share_booked())


def read(folder: Path, *name: str) -> list[Json]:
    return [json.loads(line) for line in (folder / ".".join(name)).read_text(encoding="utf-8").split("\n")[:-1]]


def runs_of(values: list[Any]) -> list[Any]:
    return [value for value, _ in itertools.groupby(values)]


def check_chain(folder: Path, name: str, programs: list[str] | None, counts: collections.Counter[str]) -> None:
    """Ballast has no `programs`. It is retired without draining, so a cause will do for its frames."""
    sent = [line["instance"] for line in read(folder, "source", "cam-1", name)]
    heard = read(folder, "sink", "plc-1", name)
    told = [line["instance"] for line in heard]
    results = [line for line in heard if "number" in line]
    counts["frames of ballast" if programs is None else "frames"] += len(sent)
    counts["FAULT: not heard of"] += len(set(sent) - set(told))
    counts["FAULT: twice or out of order"] += sum(later <= one for one, later in itertools.pairwise(told))
    counts["FAULT: another frame's number"] += sum(sent[line["number"]] != line["instance"] for line in results)
    if programs is None:
        return
    # The last turn of a retired chain is for a release that does not come.
    for line in heard:
        if "cause" in line and line["instance"] < sent[-2]:
            counts[f"FAULT: {line['cause']}"] += 1
    counts["FAULT: programs out of order"] += runs_of([line["program"] for line in results]) != runs_of(programs)


def check_lane(folder: Path, node: str, counts: collections.Counter[str]) -> None:
    turns = sorted((line["from"], line["until"]) for name in PROGRAMS for line in read(folder, "stage", node, name))
    counts["turns on the lanes"] += len(turns)
    counts["FAULT: two turns on a lane"] += sum(later[0] < one[1] for one, later in itertools.pairwise(turns))


def run(folder: Path, changes: int, seed: int) -> Works:
    programs = [("stage", node, name) for node in EDGES for name in PROGRAMS]
    programs += [(*end, name) for name in CHAINS + BALLAST for end in (("source", "cam-1"), ("sink", "plc-1"))]
    with Cluster(folder, plant(), agents=6) as cluster, contextlib.ExitStack() as stack:
        for program in programs:
            log = stack.enter_context((folder / ".".join(program)).open("w"))
            child = subprocess.Popen([sys.executable, "-B", __file__, "--serve", cluster.dir, *program], stdout=log)
            stack.callback(child.wait)
            stack.callback(child.kill)
        works = Works(cluster, seed)
        for name, spec in works.specs.items():
            harness.wait_for(lambda: works.put(spec, []), "the programs to attach")
            cluster.wait_state(name, "running")
        works.fill()
        while works.made.total() < changes:
            works.change()
        for name in CHAINS:
            cluster.wait_state(name, "running")
        for name in CHAINS + works.ballast:
            cluster.call("DELETE", f"/v1/chains/{name}")
        time.sleep(2)
    return works


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--changes", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="a new folder for the programs' logs")
    parser.add_argument("--serve", nargs=4, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.serve:
        serve(*options.serve)
    counts: collections.Counter[str] = collections.Counter()
    with tempfile.TemporaryDirectory() as scratch:
        folder = options.keep or Path(scratch)
        works = run(folder, options.changes, options.seed)
        for name in CHAINS + BALLAST:
            check_chain(folder, name, works.programs.get(name), counts)
        for node in EDGES:
            check_lane(folder, node, counts)
    print(f"changes: {dict(works.made)}; {works.refused} more were refused")
    print(f"lanes booked at a change: {statistics.median(works.booked):.0%} in the median, "
          f"and at least {min(works.booked):.0%}")
    for what, count in sorted(counts.items()):
        print(f"{count:8} {what}")
    return 1 if any(count for what, count in counts.items() if what.startswith("FAULT")) else 0


if __name__ == "__main__":
    sys.exit(main())
