#!/usr/bin/env python3
"""Runs the steelworks with too little processor time, and counts what is displaced though nothing has failed.

    taskset -c 0-2 bench/busy_hosts.py

After the load, bursts of other work compete for the same cores. It prints a line after each step, with the counts since
the start. At the end it kills an agent during such a burst, and times the verdict.
"""
import argparse
import collections
import json
import multiprocessing
import random
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests/e2e"))
from harness import Cluster, Json, run, wait_for  # noqa: E402


def spin(until: float) -> None:
    while time.monotonic() < until:
        pass


def start_burst(processes: int, seconds: float) -> list[multiprocessing.Process]:
    until = time.monotonic() + seconds
    workers = [multiprocessing.Process(target=spin, args=(until,)) for _ in range(processes)]
    for worker in workers:
        worker.start()
    return workers


def verdicts_in(folder: Path) -> list[Json]:
    lines = (line for log in folder.rglob("controller*.log") for line in log.read_text().splitlines())
    return [json.loads(line) for line in lines if '"verdict"' in line and line.endswith("}")]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--chains", type=int, default=4_300)
    parser.add_argument("--agents", type=int, default=48)
    parser.add_argument("--bursts", type=int, default=5)
    parser.add_argument("--processes", type=int, default=24, help="in a burst")
    parser.add_argument("--verdicts", type=Path, help="a file for the verdicts before the kill, with their evidence")
    options = parser.parse_args()
    draw = random.Random(1)
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        run("generate", folder / "works", "--chains", options.chains)
        events = (folder / "works/scenario.jsonl").read_text().splitlines()
        (folder / "load.jsonl").write_text("".join(line + "\n" for line in events if json.loads(line)["at_ms"] == 0))
        with Cluster(folder, folder / "works/plant.json", agents=options.agents) as cluster:
            def report(step: str) -> None:
                conditions = collections.Counter(verdict["condition"] for verdict in verdicts_in(folder))
                print(json.dumps({"after": step, "counters": cluster.get("/v1/cluster")["counters"],
                                  "verdicts": conditions}), flush=True)

            cluster.cli("replay", folder / "load.jsonl", expect=None)
            report("the load")
            for _ in range(options.bursts):
                for worker in start_burst(options.processes, draw.uniform(0.5, 2)):
                    worker.join()
                time.sleep(draw.uniform(1, 4))
            report("the bursts")
            if options.verdicts:
                options.verdicts.write_text("".join(json.dumps(verdict) + "\n" for verdict in verdicts_in(folder)))

            workers = start_burst(options.processes, 3)
            time.sleep(1)
            victim = cluster.manifest["agents"][-1]
            began = time.monotonic()
            cluster.kill(victim)
            times = {}
            for step, conditions in (("silent", ("suspect", "down", "failed")), ("failed", ("failed",))):
                wait_for(lambda: cluster.get(f"/v1/nodes/{victim['nodes'][0]}")["condition"] in conditions, step)
                times[f"{step}_ms"] = round(1e3 * (time.monotonic() - began))
            print(json.dumps({"after": "the kill", **times}), flush=True)
            for worker in workers:
                worker.join()


if __name__ == "__main__":
    main()
