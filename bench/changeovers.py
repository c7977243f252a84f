#!/usr/bin/env python3
"""Times the commands that keep a plant's chains in a folder, and a timed changeover of a tenth of them.

    hollowmere generate /tmp/site --edge-nodes 10000 --seconds 0
    bench/changeovers.py /tmp/site --traffic 0.01
"""
from __future__ import annotations

import argparse
import json
import sys
import tempfile
import time
from datetime import datetime, timedelta, timezone
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests/e2e"))
import harness  # noqa: E402

LINES = 10


def timed(cluster: harness.Cluster, name: str, *arguments: object) -> None:
    start = time.perf_counter()
    done = cluster.cli(str(arguments[0]), *arguments[1:], expect=None)
    last = (done.stdout.splitlines() or done.stderr.splitlines() or [""])[-1]
    print(f"{name:28} {time.perf_counter() - start:6.2f} s  exit {done.returncode}  {last[:100]}", flush=True)


def next_product(specs: list[harness.Json]) -> list[harness.Json]:
    """A tenth of the chains give way to others, and the rest send more."""
    return [{**spec, "id": spec["id"] + "-new"} if index % 10 == 0 else {**spec, "bytes": spec["bytes"] * 21 // 20}
            for index, spec in enumerate(specs)]


def lost(cluster: harness.Cluster) -> int:
    return sum(row["missed"]["lost"] + row["missed"]["no_grant"] for row in cluster.delivery().values())


def switch(cluster: harness.Cluster, line: list[object], notice_s: float, keep: Path | None) -> None:
    at = datetime.now(timezone.utc) + timedelta(seconds=notice_s)
    timed(cluster, "apply --at, until ready", "apply", *line, "--at", at.isoformat())
    changing = [name for one in cluster.get("/v1/changeovers")["changeovers"] for name in one["move"]]
    ledger, lost_before = cluster.verify(), lost(cluster)
    if keep:
        keep.write_text(json.dumps(ledger))
    time.sleep(max(0, at.timestamp() + 3 - time.time()))
    made = cluster.cli_json("history", changing[0])["entries"][-1]["at"]
    states = [status["state"] for status in cluster.get("/v1/chains?labels=line%3D0")["chains"]]
    print(f"the ledger switched {1e3 * (datetime.fromisoformat(made) - at).total_seconds():.0f} ms after the time; "
          f"{states.count('running')} of {len(states)} run; {lost(cluster) - lost_before} cycles lost in the plant")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", type=Path, help="a folder from `hollowmere generate`")
    parser.add_argument("--traffic", type=float, default=1)
    parser.add_argument("--notice", type=float, default=15, help="seconds until the timed switch")
    parser.add_argument("--ledger", type=Path, help="keep the ledger that holds both old and new")
    options = parser.parse_args()
    events = map(json.loads, (options.workload / "scenario.jsonl").read_text().splitlines())
    specs = [{**event["chain"], "labels": {"line": str(index % LINES)}}
             for index, event in enumerate(events) if event["at_ms"] == 0]
    with tempfile.TemporaryDirectory() as name, harness.Cluster(
            Path(name), options.workload / "plant.json", agents=16, traffic=options.traffic) as cluster:
        folder, plan, undo = (Path(name) / part for part in ("chains", "plan.json", "undo.json"))
        folder.mkdir()
        for number in range(LINES):
            (folder / f"line-{number}.json").write_text(json.dumps(specs[number::LINES]))
        line: list[object] = ["-f", folder, "--prune", "-l", "line=0"]
        timed(cluster, "apply, the whole folder", "apply", "-f", folder)
        timed(cluster, "plan, the whole folder", "plan", "-f", folder, "--prune", "-l", "line")
        timed(cluster, "get -l", "get", "-l", "line=0")
        (folder / "line-0.json").write_text(json.dumps(next_product(specs[::LINES])))
        timed(cluster, "plan --prune --save", "plan", *line, "--save", plan)
        timed(cluster, "apply a saved plan, --undo", "apply", "-f", plan, "--undo", undo)
        timed(cluster, "apply the undo file", "apply", "-f", undo)
        timed(cluster, "apply --at, until ready", "apply", *line, "--at", "+1h")
        timed(cluster, "status", "status")
        timed(cluster, "cancel", "cancel")
        switch(cluster, line, options.notice, options.ledger)
        timed(cluster, "retire -l", "retire", "-l", "line=0")


if __name__ == "__main__":
    main()
