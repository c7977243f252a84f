#!/usr/bin/env python3
"""Loads many protected chains, pauses the busiest agent again and again, and counts revocations.

    bench/agent_pauses.py --chains 20000                  one switch that all chains cross, and seven edge nodes
    bench/agent_pauses.py --works DIR --protection full   the initial load of DIR/scenario.jsonl on DIR/plant.json

It prints a line after the load and after each pause. `revoked` and `displaced` count since the start, and `stall_ms` is
the longest that any agent took to answer since the last line, apart from the pause itself.
"""
import argparse
import json
import os
import signal
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests/e2e"))
from harness import Cluster, Json  # noqa: E402
from outage import tell  # noqa: E402

AGENTS = 8
SETTLE_S = 4


def star(chains: int, period_us: int) -> tuple[Json, list[Json]]:
    edges = [f"edge-{index}" for index in range(AGENTS - 1)]
    devices = [f"device-{index}" for index in range(100)]
    nodes: list[Json] = [{"id": "hub", "kind": "switch"}, *({"id": name, "kind": "device"} for name in devices),
                         *({"id": name, "kind": "edge", "lanes": 64} for name in edges)]
    links = [{"id": f"to-{name}", "a": "hub", "b": name, "mbps": 10_000} for name in edges + devices]
    specs = [{"id": f"c{index}", "source": devices[index % 100], "sink": devices[(index + 1) % 100], "bytes": 64,
              "deadline_us": 50_000, "stages": [{"wcet_us": 100, "out_bytes": 64}]} for index in range(chains)]
    return {"name": "star", "cycle_us": period_us, "slot_us": 125, "nodes": nodes, "links": links}, specs


def initial_load(folder: Path, chains: int) -> tuple[Json, list[Json]]:
    events = map(json.loads, (folder / "scenario.jsonl").read_text().splitlines())
    return (json.loads((folder / "plant.json").read_text()),
            [event["chain"] for event in events if event["at_ms"] == 0][:chains])


class StallMeter:
    """Sends each agent a line that does nothing, and times the answer."""

    def __init__(self, agents: list[Json]):
        self.longest = self.since = 0.0
        for agent in agents:
            threading.Thread(target=self.watch, args=(agent,), daemon=True).start()

    def watch(self, agent: Json) -> None:
        while os.path.exists(agent["fault_socket"]):
            asked = time.monotonic()
            try:
                tell(agent, op="nothing")
            except (OSError, ValueError):
                self.longest = max(self.longest, time.monotonic() - max(asked, self.since))
            time.sleep(0.02)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--works", type=Path)
    parser.add_argument("--chains", type=int, default=20_000)
    parser.add_argument("--protection", default="edge")
    parser.add_argument("--period-us", type=int, default=20_000, help="of the star's chains")
    parser.add_argument("--traffic", type=float, default=0.01)
    parser.add_argument("--pauses-ms", type=int, nargs="*", default=[20, 60, 60, 60, 100, 150, 200, 300, 300])
    options = parser.parse_args()
    plant, specs = (initial_load(options.works, options.chains) if options.works
                    else star(options.chains, options.period_us))
    with (tempfile.TemporaryDirectory() as folder,
          Cluster(Path(folder), plant, agents=AGENTS, traffic=options.traffic) as cluster):
        agents = cluster.manifest["agents"]
        meter = StallMeter(agents)

        def report(step: str) -> None:
            time.sleep(SETTLE_S)
            seen = cluster.get("/v1/cluster")
            print(json.dumps({"after": step, "chains": seen["chains"], "counters": seen["counters"],
                              "stall_ms": round(1e3 * meter.longest)}), flush=True)
            meter.longest = 0

        load = [{"at_ms": 0, "op": "put", "chain": spec | {"protection": options.protection}} for spec in specs]
        (Path(folder) / "load.jsonl").write_text("".join(json.dumps(event) + "\n" for event in load))
        cluster.cli("replay", Path(folder) / "load.jsonl", expect=None)
        report("the load")
        busiest = max(agents, key=lambda agent: len(tell(agent, op="status")["grants"]))
        for pause_ms in options.pauses_ms:
            meter.since = time.monotonic() + pause_ms / 1e3
            os.kill(busiest["pid"], signal.SIGSTOP)
            time.sleep(pause_ms / 1e3)
            os.kill(busiest["pid"], signal.SIGCONT)
            report(f"{pause_ms} ms")


if __name__ == "__main__":
    main()
