#!/usr/bin/env python3
"""What open live pages cost a controller while its plant changes, and how long /metrics takes beside them.

    hollowmere generate /tmp/site --edge-nodes 10000
    hollowmere up /tmp/site/plant.json --dir /tmp/c --controllers 1 --agents 8 --traffic 0
    python3 bench/api/pages.py /tmp/c /tmp/site/scenario.jsonl
"""
import argparse
import itertools
import json
import statistics
import threading
import time
from collections.abc import Callable
from pathlib import Path

from calls import Client, encode

# What a page asks for, and the seconds that it pauses at least.
OVERVIEW = {"activity?limit=4": 0.3, "zones": 1.0, "cluster": 1.0}
LIST = {"chains?state=running&limit=100": 2.0}
CHANGES_A_SECOND = 100


def pool_seconds(pid: int) -> float:
    tasks = [task for task in Path(f"/proc/{pid}/task").iterdir() if (task / "comm").read_text() == "api-pool\n"]
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9


def repeat(folder: Path, call: Callable[[Client], object], pause: float, end: float, times: list[float]) -> None:
    """A slow answer lengthens the pause, as in the page."""
    client = Client(folder)
    while (start := time.monotonic()) < end:
        call(client)
        times.append(time.monotonic() - start)
        time.sleep(max(pause, min(4 * times[-1], 5)))


def getter(path: str) -> Callable[[Client], object]:
    return lambda client: client.send("GET", path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cluster", type=Path)
    parser.add_argument("scenario", type=Path, help="its initial load is put, unless it is there")
    parser.add_argument("--pages", type=int, default=20)
    parser.add_argument("--seconds", type=float, default=10)
    arguments = parser.parse_args()
    events = map(json.loads, arguments.scenario.read_text().splitlines())
    specs = [event["chain"] for event in events if event["at_ms"] == 0]
    client = Client(arguments.cluster)
    if client.get("/v1/cluster")["chains"]["running"] == 0:
        client.send("POST", "/v1/changeovers", encode({"changes": [{"op": "put", "chain": spec} for spec in specs]}))
    while (chains := client.get("/v1/cluster")["chains"])["admitted"] > 0:
        time.sleep(0.5)
    pid = json.loads((arguments.cluster / "cluster.json").read_text())["controllers"][0]["pid"]
    turns = itertools.cycle(specs)

    def change(client: Client) -> None:
        edits = [{"op": "put", "chain": {**next(turns), "labels": {"at": str(time.time())}}}
                 for _ in range(CHANGES_A_SECOND // 10)]
        client.send("POST", "/v1/changeovers", encode({"changes": edits}))

    for name, polls in (("the overview", OVERVIEW), ("a list of chains", OVERVIEW | LIST)):
        times: dict[str, list[float]] = {path: [] for path in [*polls, "metrics", "changes"]}
        jobs = [(getter("/v1/" + path), pause, path) for path, pause in polls.items()] * arguments.pages
        jobs += [(getter("/metrics"), 0.5, "metrics"), (change, 0.1, "changes")]
        start, used = time.monotonic(), pool_seconds(pid)
        threads = [threading.Thread(target=repeat, args=(arguments.cluster, call, pause, start + arguments.seconds,
                                                         times[path])) for call, pause, path in jobs]
        for thread in threads:
            thread.start()
            time.sleep(1 / len(threads))
        time.sleep(max(0, start + arguments.seconds - time.monotonic()))
        cores = (pool_seconds(pid) - used) / arguments.seconds
        for thread in threads:
            thread.join()
        print(f"{arguments.pages} pages with {name}, {chains['running']} chains: {cores:.2f} cores")
        for path, taken in times.items():
            print(f"  {path:32} {len(taken):5} calls, median {1e3 * statistics.median(taken):6.1f} ms, "
                  f"worst {1e3 * max(taken):6.1f} ms")


if __name__ == "__main__":
    main()
