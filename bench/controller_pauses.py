#!/usr/bin/env python3
"""Pauses or restarts all controllers at once, over TLS, and counts what that costs the chains.

    hollowmere generate /tmp/works && bench/controller_pauses.py local /tmp/works --rounds 50

On a cluster that machines.py has started and that is loaded, with the same TIME, seed and rounds everywhere:

    controller_pauses.py disturb DIR HOST --logs FOLDER --start TIME     on each machine
    controller_pauses.py watch DIR --start TIME                          on a client

In every other round an edge node's agent stops too, at about the same time. The plant must have room for its chains.
Each round gets a line, in which all but the last four numbers should be 0:
  displaced  chains that were displaced, and had no grant on that node
  revoked    any chain
  fell       delivery counts that were lower than in the read before
  lost       cycles counted as lost, of chains that had no grant on that node
  touched    chains that had one
  answer_s   from the controllers' return until the first of them answered
  running_s  until the last of the touched chains ran again, by the leader's wall clock
  verdict_s  and until that node had `failed`
"""
import argparse
import http.client
import json
import math
import multiprocessing
import os
import random
import signal
import ssl
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any, Callable, Iterator
from urllib.parse import urlsplit

from machines_site import API_PORT, BINARY, Site, sleep_until

SHORTEST_S, LONGEST_S = 0.3, 30.0
SETTLE_S = 7.0  # for the agents' handshakes, and then the two seconds
REST_S = 3.0
Json = dict[str, Any]


@dataclass
class Round:
    at: float
    seconds: float
    how: str
    node: str | None
    node_at: float

    @property
    def back(self) -> float:
        return self.at + self.seconds


def draw_rounds(options: argparse.Namespace, plant: Json, agents: list[Json]) -> list[Round]:
    """The first two pauses are the longest and the shortest. Most of the others are short."""
    dice = random.Random(options.seed)
    edges = {node["id"] for node in plant["nodes"] if node["kind"] == "edge"}
    alone = [agent["nodes"][0] for agent in agents if len(agent["nodes"]) == 1 and agent["nodes"][0] in edges]
    rounds, at = [], options.start
    for number in range(options.rounds):
        share = [1.0, 0.0][number] if number < 2 else dice.random() ** 1.5
        seconds = round(options.seconds or SHORTEST_S * math.pow(LONGEST_S / SHORTEST_S, share), 2)
        how = options.how or ("restart" if number % 3 == 2 else "pause")
        rounds.append(Round(at, seconds, how, None if number % 2 else dice.choice(alone), at + dice.uniform(-0.3, 0.2)))
        at += seconds + SETTLE_S + REST_S
    return rounds


class Controller:
    """One process, which may be started again as it was."""

    def __init__(self, pid: int, log: Path, cores: list[int] | None = None):
        self.pid, self.log, self.cores = pid, log, cores
        self.argv = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]

    def leave(self, how: str) -> None:
        os.kill(self.pid, signal.SIGSTOP if how == "pause" else signal.SIGKILL)

    def come_back(self, how: str) -> None:
        if how == "pause":
            return os.kill(self.pid, signal.SIGCONT)
        pinned = ["taskset", "-c", ",".join(map(str, self.cores))] if self.cores else []
        with open(self.log, "ab") as log:
            self.pid = subprocess.Popen(pinned + self.argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log).pid


def inflict(rounds: list[Round], controllers: list[Controller], agent_pids: dict[str, int]) -> None:
    """Does this machine's part."""
    for each in rounds:
        steps: list[tuple[float, Callable[..., None], tuple[Any, ...]]] = []
        for controller in controllers if each.how != "none" else []:
            steps += [(each.at, controller.leave, (each.how,)), (each.back, controller.come_back, (each.how,))]
        if pid := agent_pids.get(each.node or ""):
            steps += [(each.node_at, os.kill, (pid, signal.SIGSTOP)),
                      (each.back + SETTLE_S, os.kill, (pid, signal.SIGCONT))]
        for at, step, arguments in sorted(steps, key=lambda step: step[0]):
            sleep_until(at)
            step(*arguments)


class Api:
    def __init__(self, addresses: list[str], authority: Path, token: str):
        self.addresses, self.token, self.turn = addresses, token, 0
        self.trust = ssl.create_default_context(cafile=authority)

    def open(self, path: str) -> http.client.HTTPResponse:
        """Asks the controllers in turn until one answers."""
        for _ in range(600):
            self.turn += 1
            connection = http.client.HTTPSConnection(self.addresses[self.turn % len(self.addresses)], timeout=10,
                                                     context=self.trust)
            try:
                connection.request("GET", path, headers={"Authorization": f"Bearer {self.token}"})
                if (response := connection.getresponse()).status == 200:
                    return response
            except (OSError, http.client.HTTPException):
                time.sleep(0.05)
        raise RuntimeError(f"no controller answers {path}")

    def get(self, path: str) -> Any:
        with self.open(path) as response:
            return json.load(response)

    def statuses(self, after: int, until: int) -> Iterator[Json]:
        with self.open(f"/v1/events?after={after}") as stream:
            rest = b""
            while after < until:
                *lines, rest = (rest + stream.read1(1 << 20)).split(b"\n")
                for line in map(json.loads, lines):
                    after = line["revision"]
                    if "id" in line:
                        yield line

    def counts(self) -> Counter[tuple[str, str]]:
        return Counter({(row["id"], name): count for row in self.get("/v1/delivery")["chains"]
                        for name, count in {"cycles": row["cycles"], "on_time": row["on_time"],
                                            "gap": row["longest_gap_cycles"], **row["missed"]}.items()})


def await_verdict(api: Api, each: Round) -> float | None:
    while each.node and time.time() < each.back + SETTLE_S:
        if api.get(f"/v1/nodes/{each.node}")["condition"] == "failed":
            return round(time.time() - each.back, 2)
        time.sleep(0.1)
    return None


def running_s(each: Round, statuses: list[Json]) -> float | None:
    states, times = dict[str, str](), []
    for status in statuses:
        if status["state"] == "running" and states.get(status["id"], "running") != "running":
            times.append(datetime.fromisoformat(status["changed"]["at"]).timestamp())
        states[status["id"]] = status["state"]
    return round(max(times) - each.back, 2) if times else None


def follow(api: Api, each: Round) -> dict[str, float | None]:
    sleep_until(each.at - 1.5)
    ledger, reads = api.get("/v1/ledger"), [api.counts()]
    touched = {status["id"] for status in ledger["chains"] for grant in status["grants"]
               if each.node and any(hop.get("node") == each.node for hop in grant["hops"])}
    sleep_until(each.back)
    api.get("/v1/plant")
    answer_s = time.time() - each.back
    with ThreadPoolExecutor() as pool:
        verdict = pool.submit(await_verdict, api, each)
        while time.time() < each.back + SETTLE_S:
            reads.append(api.counts())
            time.sleep(0.2)
    later = list(api.statuses(ledger["revision"], api.get("/v1/chains?limit=1")["revision"]))
    return {"displaced": len({status["id"] for status in later if status["state"] == "displaced"} - touched),
            "revoked": len({status["id"] for status in later if status["state"] == "revoked"}),
            "fell": sum(len(before - after) for before, after in zip(reads, reads[1:])),
            "lost": max(sum(count for (chain, name), count in (read - reads[0]).items()
                            if name == "lost" and chain not in touched) for read in reads),
            "touched": len(touched), "answer_s": round(answer_s, 2),
            "running_s": running_s(each, [status for status in later if status["id"] in touched]),
            "verdict_s": verdict.result()}


def report(api: Api, rounds: list[Round]) -> None:
    harmed = Counter[str]()
    for each in rounds:
        row = follow(api, each)
        harmed.update(name for name in ("displaced", "revoked", "fell", "lost") if row[name])
        print(json.dumps({"at": time.strftime("%T", time.gmtime(each.at)), "how": each.how, "seconds": each.seconds,
                          "node": each.node, **row}), flush=True)
    print(json.dumps({"rounds": len(rounds), "rounds_with": harmed}))


def local(options: argparse.Namespace) -> None:
    plant = json.loads((options.dir / "plant.json").read_text())
    events = [json.loads(line) for line in (options.dir / "scenario.jsonl").read_text().splitlines()]
    folder = Path(tempfile.mkdtemp(prefix="hollowmere-pauses-"))
    load = [event | {"chain": event["chain"] | {"protection": options.protection}} for event in events
            if event["at_ms"] == 0]
    (folder / "load.jsonl").write_text("".join(json.dumps(event) + "\n" for event in load))
    hosts = sum(node["kind"] != "device" for node in plant["nodes"])
    subprocess.run([BINARY, "up", options.dir / "plant.json", "--dir", folder, "--tls", "--agents", str(hosts),
                    "--traffic", options.traffic], check=True, stdout=subprocess.DEVNULL)
    manifest = json.loads((folder / "cluster.json").read_text())
    cores = sorted(os.sched_getaffinity(0))
    controllers = [Controller(entry["pid"], Path(entry["log"]), cores[2 * index:2 * index + 2])
                   for index, entry in enumerate(manifest["controllers"])]
    try:
        subprocess.run([BINARY, "replay", folder / "load.jsonl", "--dir", folder], stdout=subprocess.DEVNULL)
        for controller in controllers:  # a controller fits its threads to the cores that it starts on
            controller.leave("restart")
            time.sleep(0.5)
            controller.come_back("restart")
            time.sleep(4)
        options.start = time.time() + REST_S
        rounds = draw_rounds(options, plant, manifest["agents"])
        pids = {agent["nodes"][0]: agent["pid"] for agent in manifest["agents"]}
        api = Api([urlsplit(entry["url"]).netloc for entry in manifest["controllers"]], manifest["ca"],
                  manifest["token"])
        # In this process, parsing a ledger would hold up the signals and shorten a pause.
        reader = multiprocessing.get_context("fork").Process(target=report, args=(api, rounds), daemon=True)
        reader.start()
        inflict(rounds, controllers, pids)
        reader.join()
    finally:
        for controller in controllers:
            controller.leave("restart")
        subprocess.run([BINARY, "down", "--dir", folder], check=True, stdout=subprocess.DEVNULL)
        print(f"The logs are in {folder}")


def rounds_of(site: Site, options: argparse.Namespace) -> list[Round]:
    return draw_rounds(options, json.loads((site.folder / "plant.json").read_text()), site.agents)


def agent_pids(site: Site, options: argparse.Namespace) -> dict[str, int]:
    """Of those on this machine, by their first nodes."""
    return {agent["nodes"][0]: int((options.logs / f"agent-{agent['name']}.pid").read_text())
            for agent in site.agents if agent["host"] == options.host}


def api_of(site: Site) -> Api:
    return Api([f"{host}:{API_PORT}" for host in site.controllers], site.client / "ca.pem", site.token)


def disturb(options: argparse.Namespace) -> None:
    site = Site(options.dir)
    files = list(options.logs.glob("controller-*.pid"))
    controllers = [Controller(int(file.read_text()), file.with_suffix(".log")) for file in files]
    inflict(rounds_of(site, options), controllers, agent_pids(site, options))
    for file, controller in zip(files, controllers):
        file.write_text(str(controller.pid))


def watch(options: argparse.Namespace) -> None:
    site = Site(options.dir)
    report(api_of(site), rounds_of(site, options))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    sub = {run: commands.add_parser(run.__name__) for run in (local, disturb, watch)}
    for run, command in sub.items():
        command.set_defaults(run=run)
        command.add_argument("dir", type=Path)
        command.add_argument("--rounds", type=int, default=10)
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--seconds", type=float, help="for every round")
        command.add_argument("--how", choices=["pause", "restart", "none"],
                             help="for every round; `none` shows the false alarms that the machines cause anyway")
        if run is not local:
            command.add_argument("--start", type=float, required=True, help="as `date +%%s` gives it")
    sub[local].add_argument("--traffic", default="1.0")
    sub[local].add_argument("--protection", default="none", help="for every chain")
    sub[disturb].add_argument("host")
    sub[disturb].add_argument("--logs", type=Path, required=True)
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
