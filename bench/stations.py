#!/usr/bin/env python3
"""Runs graphs on a local cluster through four failures, and prints what each did to their sinks.

usage: stations.py HOLLOWMERE DIR [--chains N] [--agents N] [--traffic SHARE] [--protection LEVEL]

DIR has a plant.json, and a scenario.jsonl whose first puts are the graphs: see `stations` in planner/families.py.
The busiest edge node, inner switch, camera's link and last sink's link fall silent in turn, and come back.
"""
from __future__ import annotations

import argparse
import json
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

Json = dict[str, Any]
PROMISE_S = 2
SETTLE_S = 5


class Cluster:
    def __init__(self, program: Path, folder: Path):
        self.program, self.folder = program, folder

    def run(self, *arguments: object) -> None:
        subprocess.run([self.program, *map(str, arguments), "--dir", self.folder / "cluster"], check=True,
                       stdout=subprocess.DEVNULL)

    def play(self, events: list[Json]) -> None:
        scenario = self.folder / "scenario.jsonl"
        scenario.write_text("".join(json.dumps({**event, "at_ms": 0}) + "\n" for event in events))
        self.run("replay", scenario)

    def get(self, path: str) -> Json:
        manifest = json.loads((self.folder / "cluster/cluster.json").read_text())
        request = urllib.request.Request(manifest["controllers"][0]["url"] + path,
                                         headers={"Authorization": f"Bearer {manifest['token']}"})
        with urllib.request.urlopen(request) as reply:
            answer: Json = json.load(reply)
        return answer

    def counts(self) -> dict[tuple[str, int], Json]:
        return {(chain["id"], index): sink for chain in self.get("/v1/delivery")["chains"]
                for index, sink in enumerate(chain.get("sinks", [chain]))}


def failures(plant: Json, chains: list[Json]) -> dict[str, Json]:
    kinds = {node["id"]: node["kind"] for node in plant["nodes"]}
    cable = {end: link for link in plant["links"] for end in (link["a"], link["b"]) if kinds[end] == "device"}
    outer = {end for link in cable.values() for end in (link["a"], link["b"])}
    senders = Counter(hop["from"] for chain in chains for hop in chain["grants"][0]["hops"] if "link" in hop)
    busiest = {kind: next(node for node, _ in senders.most_common() if kinds[node] == kind and node not in outer)
               for kind in ("edge", "switch")}
    camera = Counter(chain["spec"]["sources"][0]["node"] for chain in chains).most_common(1)[0][0]
    sink = Counter(chain["spec"]["sinks"][-1]["node"] for chain in chains
                   if len(chain["spec"]["sinks"]) > 1).most_common(1)[0][0]
    return {"edge node": {"nodes": [busiest["edge"]]}, "switch": {"nodes": [busiest["switch"]]},
            "camera": {"links": [cable[camera]["id"]]}, "sink": {"links": [cable[sink]["id"]]}}


def is_on(failure: Json, hop: Json) -> bool:
    return hop.get("link") in failure.get("links", []) or hop.get("from") in failure.get("nodes", [])


def cut_sinks(chain: Json, failure: Json, ends: dict[str, tuple[str, str]]) -> set[int]:
    """The sinks to which the grant brings nothing during the failure."""
    passes: list[bool] = []
    reached = set()
    for hop in chain["grants"][0]["hops"]:
        needed = len(hop["after"])
        if "node" in hop:
            needed = chain["spec"]["stages"][hop["stage"]].get("min_inputs", needed)
        passes.append(sum(passes[index] for index in hop["after"]) >= needed and not is_on(failure, hop))
        if passes[-1] and "link" in hop:
            reached |= set(ends[hop["link"]]) - {hop["from"]}
    return {index for index, sink in enumerate(chain["spec"]["sinks"]) if sink["node"] not in reached}


def try_failure(cluster: Cluster, plant: Json, name: str, failure: Json) -> None:
    ends = {link["id"]: (link["a"], link["b"]) for link in plant["links"]}
    chains = [chain for chain in cluster.get("/v1/ledger")["chains"] if chain["state"] == "running"]
    hit = {chain["id"] for chain in chains if any(is_on(failure, hop) for hop in chain["grants"][0]["hops"])}
    cut = {(chain["id"], sink) for chain in chains if chain["id"] in hit for sink in cut_sinks(chain, failure, ends)}
    before = cluster.counts()
    cluster.play([{"op": "fail", "how": "pause", **failure}])
    time.sleep(PROMISE_S)
    during = [chain for chain in cluster.get("/v1/ledger")["chains"] if chain["id"] in hit]
    cluster.play([{"op": "restore", **failure}])
    time.sleep(SETTLE_S)
    missed = {key: sum(now["missed"][cause] - before[key]["missed"][cause] for cause in ("lost", "no_grant"))
              for key, now in cluster.counts().items() if key in before}
    after = cluster.get("/v1/ledger")["chains"]
    print(json.dumps({
        "failure": name, "graphs_hit": len(hit), "states_after_2_s": Counter(chain["state"] for chain in during),
        "without_then": sum("without" in chain for chain in during),
        "without_at_the_end": sum("without" in chain for chain in after),
        "most_cycles_lost_by_a_cut_sink": max((count for key, count in missed.items() if key in cut), default=0),
        "other_sinks_of_hit_graphs": sum(key[0] in hit and key not in cut for key in missed),
        "cycles_lost_by_those": sum(count for key, count in missed.items() if key[0] in hit and key not in cut),
        "cycles_lost_by_all_others": sum(count for key, count in missed.items() if key[0] not in hit)}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--chains", type=int, default=2000)
    parser.add_argument("--agents", type=int, default=8)
    parser.add_argument("--traffic", type=float, default=1.0)
    parser.add_argument("--protection", default="none")
    args = parser.parse_args()
    plant = json.loads((args.workload / "plant.json").read_text())
    puts = [json.loads(line) for line in (args.workload / "scenario.jsonl").read_text().splitlines()[:args.chains]]
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(args.program.resolve(), Path(folder))
        cluster.run("up", args.workload / "plant.json", "--agents", args.agents, "--traffic", args.traffic)
        try:
            cluster.play([{**put, "chain": {**put["chain"], "protection": args.protection}} for put in puts])
            time.sleep(SETTLE_S)
            chains = cluster.get("/v1/ledger")["chains"]
            print(json.dumps(Counter(chain["state"] for chain in chains)), flush=True)
            graphs = [chain for chain in chains if chain["state"] == "running"]
            for name, failure in failures(plant, graphs).items():
                try_failure(cluster, plant, name, failure)
            counts = cluster.counts().values()
            print(json.dumps({"sinks": len(counts), "cycles": sum(sink["cycles"] for sink in counts),
                              **{cause: sum(sink["missed"][cause] for sink in counts)
                                 for cause in ("jitter", "host_lag", "lost", "no_grant")}}))
        finally:
            cluster.run("down")


if __name__ == "__main__":
    main()
