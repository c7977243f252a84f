#!/usr/bin/env python3
"""Real controllers with TLS, and an agent for each of a site's 15,000 machines. Each step prints a line of JSON.

    cmake --build build --target hollowmere swarm narrows
    bench/scale/agents.py DIR [OPTIONS] STEP...
    bench/scale/agents.py /tmp/site up load cost fail:edges=40:follower-power cost heal roll:edges=10
    hollowmere generate /tmp/campus --topology campus --edge-nodes 1000 --hosted
    bench/scale/agents.py /tmp/run --workload /tmp/campus --planners 6 up load:apply cost:4:200 model grow:edge alter
    bench/scale/agents.py /tmp/slow --edge-nodes 750 --narrows 30000:300:0 up stay:10 pause:3 stay:10
    bench/planner/passive_switches.py --cases campus --write /tmp
    bench/scale/agents.py /tmp/run --workload /tmp/campus-1 --agents 1000 up load cost:3:200 fail:power=block13-it

Run it as root, since it takes a network namespace. DIR keeps the site, the certificates and the last run's logs.
A step is a method of `Steps`, with its arguments after colons. `Deployment.pick` tells how to name nodes.
"""
from __future__ import annotations

import argparse
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from operator import itemgetter
from pathlib import Path
from typing import Any

from deployment import Deployment
from failure_trial import FailureTrial
from rig import Json, Workload, harness
from swarm import CONNECTIONS, DIALS, RUN, TABLES


def thread_seconds(pid: int, waiting: bool = False) -> dict[str, float]:
    """On a core, or else waiting for one, by the threads' names."""
    seconds: dict[str, float] = defaultdict(float)
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            seconds[(task / "comm").read_text().strip()] += int((task / "schedstat").read_text().split()[waiting]) / 1e9
        except OSError:  # the thread has ended
            continue
    return seconds


def memory_mib(pid: int, field: str = "VmRSS") -> int:
    return int(re.findall(field + r":\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) >> 10


def packets_sent() -> dict[str, int]:
    """By all processes of this network, so far."""
    lines = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    counts = {names[0] + name: count for names, row in zip(lines[::2], lines[1::2]) for name, count in zip(names, row)}
    return {"tcp": int(counts["Tcp:OutSegs"]), "udp": int(counts["Udp:OutDatagrams"])}


class Steps:
    def __init__(self, site: Deployment):
        self.site = site
        self.dice = random.Random(site.options.seed)

    def up(self, patience_s: str = "60") -> Json:
        """All agents start together."""
        began = time.monotonic()
        self.site.swarm.order(range(self.site.swarm.size), RUN)
        return self.site.watch_connecting(began, float(patience_s)) | {
            "handshake_core_s": [round(thread_seconds(pid)["handshakes"], 1) for pid in self.site.pids()],
            "mib": [memory_mib(pid) for pid in self.site.pids()]}

    def sleep(self, seconds: str) -> Json:
        time.sleep(float(seconds))
        return {}

    def stay(self, seconds: str) -> Json:
        """Each second: the nodes that are not healthy, the tables that agents have taken, and the wait for a read."""
        site, rows = self.site, []
        dials, tables = sum(site.swarm.column(DIALS)), sum(site.swarm.column(TABLES))
        for _ in range(int(seconds)):
            began = time.monotonic()
            status, body = site.call(site.live()[0], "/v1/cluster", timeout=0.9)
            waited_ms = round(1000 * (time.monotonic() - began))
            time.sleep(max(0.0, began + 1 - time.monotonic()))
            before, tables = tables, sum(site.swarm.column(TABLES))
            rows.append((len(json.loads(body)["parts"]) if status == 200 else None, tables - before, waited_ms))
        return (dict(zip(("unwell", "tables", "read_ms"), zip(*rows)))
                | {"dials": sum(site.swarm.column(DIALS)) - dials}
                | (site.narrows.last(len(rows)) if site.narrows else {}))

    def pause(self, seconds: str) -> Json:
        """Of all controllers."""
        for pid in self.site.pids():
            os.kill(pid, signal.SIGSTOP)
        time.sleep(float(seconds))
        for pid in self.site.pids():
            os.kill(pid, signal.SIGCONT)
        return {}

    def load(self, way: str = "replay") -> Json:
        """Puts all chains: by `replay`, by `apply`, or by one `post` to the API."""
        site, chains = self.site, [put["chain"] for put in self.site.puts]
        if way == "replay":
            return self._timed(lambda: {"load": site.replay(site.puts)["load"]})
        return self._apply(chains) if way == "apply" else self._post(chains)

    def model(self, count: str = "5000", *options: str) -> Json:
        """Gives so many chains other programs, with `apply` and its options."""
        name = f"-{self.dice.randrange(1000)}"
        return self._apply([chain | {"stages": [stage | {"program": stage.get("program", "model") + name}
                                                for stage in chain["stages"]]}
                            for chain in (put["chain"] for put in self.site.puts[:int(count)])], *options)

    def _apply(self, chains: list[Json], *options: str) -> Json:
        file = self.site.folder / "chains.json"
        file.write_text(json.dumps(chains))
        return self._timed(lambda: {"said": self.site.cli("apply", "-f", file, *options, expect=None).stdout[-160:]})

    def _post(self, chains: list[Json]) -> Json:
        body = json.dumps({"changes": [{"op": "put", "chain": chain} for chain in chains]})

        def post() -> Json:
            connection = self.site.connect(0, 120)
            connection.request("POST", "/v1/changeovers?wait=running", body, self.site.headers)
            response = connection.getresponse()
            return {"status": response.status, "answer_mb": len(response.read()) >> 20}

        return self._timed(post)

    def _timed(self, job: Callable[[], Json]) -> Json:
        """Adds how long it took, and the core-seconds of each kind of thread in each controller."""
        before, began = [thread_seconds(pid) for pid in self.site.pids()], time.monotonic()
        result = job() | {"wall_s": round(time.monotonic() - began, 2)}
        after = [thread_seconds(pid) for pid in self.site.pids()]
        used = {name: [round(now[name] - was[name], 1) for was, now in zip(before, after)] for name in list(after[0])}
        return result | {"core_s": {name: row for name, row in used.items() if max(row) > 0.1}} | self.site.summary()

    def fill(self, count: str) -> Json:
        """Puts copies of random chains, as far as they fit."""
        copies = [put | {"chain": put["chain"] | {"id": f"fill-{count}-{number}"}}
                  for number, put in enumerate(self.dice.choices(self.site.puts, k=int(count)))]
        return {"load": self.site.replay(copies)["load"]} | self.site.summary()

    def cost(self, seconds: str = "4", changes_per_second: str = "0") -> Json:
        """Percent of a core for each kind of thread in each controller. A change retires a chain, or puts it back."""
        rate, events = int(changes_per_second), []
        for number, put in enumerate(self.dice.sample(self.site.puts, int((float(seconds) + 1) * rate / 2))):
            at_ms = 1 + 2000 * number / rate
            events += [{"at_ms": at_ms, "op": "retire", "id": put["chain"]["id"]},
                       put | {"at_ms": at_ms + 1000 + 1000 / rate}]
        with ThreadPoolExecutor() as aside:
            replay = aside.submit(self.site.replay, sorted(events, key=itemgetter("at_ms"))) if events else None
            time.sleep(1.5 if replay else 0)
            result = self._processor_shares(float(seconds))
        return result | ({"waits_ms": replay.result()["waits_ms"]} if replay else {}) | self.site.summary()

    def _processor_shares(self, seconds: float) -> Json:
        controllers, swarm = self.site.pids(), self.site.swarm.pids()

        def read() -> dict[tuple[int, bool], dict[str, float]]:
            return {(pid, waiting): thread_seconds(pid, waiting)
                    for pid in controllers + swarm for waiting in (False, True)}

        began, before, packets = time.monotonic(), read(), packets_sent()
        time.sleep(seconds)
        took, after = time.monotonic() - began, read()

        def percent(pids: list[int], name: str, waiting: bool = False) -> list[int]:
            return [round(100 * (after[pid, waiting][name] - before[pid, waiting][name]) / took) for pid in pids]

        shares = {name: percent(controllers, name) for name in list(after[controllers[0], False])}
        return {"cpu": {name: row for name, row in shares.items() if any(row)},
                "packets_a_second": {kind: round((count - packets[kind]) / took)
                                     for kind, count in packets_sent().items()},
                "waiting_for_a_core": {name: percent(controllers, name, True) for name in ("controller", "agents")},
                "mib": [memory_mib(pid) for pid in controllers], "swarm_cpu": sum(percent(swarm, "swarm"))}

    def fail(self, what: str, also: str = "", seconds: str = "4") -> Json:
        """`also` kills the `leader` or a `follower` at that instant. With `-power`, it closes no connection."""
        trial = FailureTrial(self.site, what)
        trial.strike()
        if also:
            victim = self.site.controllers[(trial.leader + also.startswith("follower")) % len(self.site.controllers)]
            if also.endswith("-power"):
                victim.send_signal(signal.SIGSTOP)
                time.sleep(float(seconds))
            victim.kill()
            victim.wait()
        return trial.outcome(float(seconds))

    def amid(self, what: str, after_s: str, step: str, *arguments: str) -> Json:
        """The nodes fail so long after another step has begun, as in `amid:edges=5:1:model`."""
        trial = FailureTrial(self.site, what)
        with ThreadPoolExecutor() as aside:
            other = aside.submit(getattr(self, step), *arguments)
            time.sleep(float(after_s))
            trial.strike()
            return {step: other.result()} | trial.outcome(4)

    def restart(self, what: str, who: str = "all", patience_s: str = "60") -> Json:
        """Kills `all` controllers, the `leader` or a `follower` as the nodes fail, and starts them again."""
        site, trial = self.site, FailureTrial(self.site, what)
        which = {"all": list(site.controllers), "leader": [trial.leader],
                 "follower": [(trial.leader + 1) % len(site.controllers)]}[who]
        tables = site.swarm.column(TABLES) if who == "all" else None
        trial.strike()
        began = time.monotonic()
        for index in which:
            site.controllers[index].kill()
        for index in which:
            site.controllers[index].wait()
            site.start_controller(index)
        started_s = round(time.monotonic() - began, 2)

        def first_decision_s() -> float:
            harness.wait_for(lambda: site.call(site.live()[0], "/v1/chains/nobody", "DELETE", 5)[0] == 404)
            return round(time.monotonic() - began, 2)

        with ThreadPoolExecutor() as aside:
            decision = aside.submit(first_decision_s)
            time.sleep(0.3)  # until the agents have seen their connections close
            marks = site.watch_connecting(began, float(patience_s), tables)
        return {"started_s": started_s, "first_decision_s": decision.result()} | marks | trial.outcome(6)

    def roll(self, what: str, seconds: str = "4") -> Json:
        """Restarts the controllers in turn, as docs/operations.md says. The nodes fail once the last is ready."""
        site, trial, restarts = self.site, FailureTrial(self.site, what), []
        for index in site.controllers:
            began = time.monotonic()
            site.controllers[index].terminate()
            site.controllers[index].wait()
            site.start_controller(index)
            time.sleep(0.3)  # until the agents have seen their connections close
            alone = site.swarm.column(CONNECTIONS).count(0)
            harness.wait_for(lambda: site.is_ready(index))
            restarts.append({"agents_without_a_controller": alone, "ready_s": round(time.monotonic() - began, 1)})
        trial.strike()
        return {"restarts": restarts} | trial.outcome(float(seconds))

    def renew(self, what: str) -> Json:
        """Gives all controllers new certificates. The nodes fail 5 s later, while the connections are made anew."""
        site, trial, fresh = self.site, FailureTrial(self.site, what), self.site.folder / "renewed"
        names = [f"controller-{index}" for index in site.controllers]
        for name in ["authority", *names]:
            shutil.copytree(site.certs / name, fresh / name, dirs_exist_ok=True)
        site.cli("certs", "--dir", fresh, "--renew")
        for name in names:
            shutil.copytree(fresh / name, site.certs / name, dirs_exist_ok=True)
        alone = []
        for second in range(15):
            if second == 5:
                trial.strike()
            time.sleep(1)
            alone.append(site.swarm.column(CONNECTIONS).count(0))
        return {"most_agents_without_a_controller": max(alone)} | trial.outcome(0)

    def heal(self, patience_s: str = "60") -> Json:
        """Brings back whatever has been stopped, and puts the revoked chains again."""
        site, began = self.site, time.monotonic()
        site.swarm.order(range(site.swarm.size), RUN)
        for index in set(site.controllers) - set(site.live()):
            site.start_controller(index)
        marks = site.watch_connecting(began, float(patience_s))
        time.sleep(5)  # until the agents have spread over the followers again
        if revoked := site.get("/v1/chains?state=revoked")["chains"]:
            site.replay({"at_ms": 0, "op": "put", "chain": chain["spec"] | {"id": chain["id"]}} for chain in revoked)
        return marks | site.summary()

    def grow(self, kind: str = "device") -> Json:
        """Adds one device or `edge` node to the plant, beside a random one and with the same hosts."""
        plant, name = self.site.plant, f"extra-{self.dice.randrange(10 ** 6)}"
        model = self.dice.choice([node for node in plant["nodes"] if node["kind"] == kind])
        cable = next(link for link in plant["links"] if model["id"] in (link["a"], link["b"]))
        plant["nodes"].append(model | {"id": name})
        plant["links"].append(cable | {"id": name + "-link", "a" if cable["a"] == model["id"] else "b": name})
        return self._set_plant()

    def shrink(self) -> Json:
        """Removes the node that `grow` has added last."""
        self.site.plant["nodes"].pop()
        self.site.plant["links"].pop()
        return self._set_plant()

    def alter(self) -> Json:
        """Gives a random edge node one more lane."""
        node = self.dice.choice([node for node in self.site.plant["nodes"] if node["kind"] == "edge"])
        node["lanes"] = node.get("lanes", 1) + 1
        return self._set_plant()

    def _set_plant(self) -> Json:
        (self.site.folder / "changed.json").write_text(json.dumps(self.site.plant))
        tables = sum(self.site.swarm.column(TABLES))
        result = self.command("plant", "-f", self.site.folder / "changed.json")
        return {"tables_sent": sum(self.site.swarm.column(TABLES)) - tables} | result

    def command(self, *words: Any) -> Json:
        """Runs it, such as `command:what-if:--all`, while each controller is asked for one decision after another,
        and for one plan after another."""
        site = self.site
        plans = (("PUT", "/v1/chains/trial?dry_run=true", json.dumps(put["chain"] | {"id": "trial"}))
                 for put in site.puts)
        plan = min(islice(plans, 20), key=lambda one: self._longest_wait_ms(site.live()[0], one, lambda: True))
        for pid in site.pids():
            Path(f"/proc/{pid}/clear_refs").write_text("5")  # resets its peak of memory
        before_mib = [memory_mib(pid) for pid in site.pids()]

        def run() -> Json:
            began = time.monotonic()
            code = site.cli(*words, expect=None).returncode
            took_s = round(time.monotonic() - began, 2)
            time.sleep(1)  # for what follows it in the controllers
            return {"command_s": took_s, "exit": code}

        with ThreadPoolExecutor(16) as aside:
            running = aside.submit(run)
            waits = {name: [aside.submit(self._longest_wait_ms, index, request, running.done) for index in site.live()]
                     for name, request in (("longest_decision_ms", ("DELETE", "/v1/chains/nobody", None)),
                                           ("longest_plan_ms", plan))}
        return (running.result() | {name: [one.result() for one in each] for name, each in waits.items()}
                | {"mib_before": before_mib, "peak_mib": [memory_mib(pid, "VmHWM") for pid in site.pids()]}
                | site.summary())

    def _longest_wait_ms(self, index: int, request: tuple[str, str, str | None], is_over: Callable[[], bool]) -> int:
        connection, longest_s = self.site.connect(index), 0.0
        connection.connect()
        while longest_s == 0 or not is_over():
            began = time.monotonic()
            connection.request(*request, headers=self.site.headers)
            connection.getresponse().read()
            longest_s = max(longest_s, time.monotonic() - began)
            time.sleep(0.005)
        return round(1000 * longest_s)


def enter_own_network() -> None:
    """The host's loopback has too few ports for three connections from each agent, and others may be using them."""
    if "HOLLOWMERE_OWN_NETWORK" not in os.environ:
        os.environ["HOLLOWMERE_OWN_NETWORK"] = "yes"
        os.execvp("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("8000 65000")


def read_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("dir", type=Path)
    parser.add_argument("steps", nargs="+")
    parser.add_argument("--edge-nodes", type=int, default=11_500, help="the default makes about 15,000 agents")
    parser.add_argument("--workload", type=Path, help="a folder with plant.json and scenario.jsonl; default: the site")
    parser.add_argument("--agents", type=int, help="default: one for each machine")
    parser.add_argument("--full", action="store_true", help="real agent cores with frames, in place of light ones")
    parser.add_argument("--traffic", type=float, default=0.01, help="the share of chains that carry frames")
    parser.add_argument("--controllers", type=int, default=3)
    parser.add_argument("--planners", type=int, default=4)
    parser.add_argument("--processes", type=int, default=8, help="of the swarm")
    parser.add_argument("--controller-cores", default="", help="as for taskset; 0-7/8-15/16-23 gives each its own")
    parser.add_argument("--swarm-cores", default="")
    parser.add_argument("--narrows", metavar="PACKETS_A_SECOND:LINE_MS:LOSS_PERCENT",
                        help="a slow network in front of each controller; see narrows.cpp")
    parser.add_argument("--narrows-cores", default="")
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_intermixed_args()


def main() -> None:
    options = read_options()
    enter_own_network()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    options.dir.mkdir(parents=True, exist_ok=True)
    workload = options.workload or options.dir / f"site-{options.edge_nodes}-{options.seed}"
    if not options.workload and not workload.exists():
        harness.run("generate", workload, "--edge-nodes", options.edge_nodes, "--seconds", 1,
                    "--chains", min(75_000, options.edge_nodes * 15 // 2), "--seed", options.seed)
    calls = [step.split(":") for step in options.steps]
    site = Deployment(options, Workload(workload),
                      [call[1] for call in calls if call[0] in ("fail", "amid", "restart", "roll", "renew")])
    steps = Steps(site)
    try:
        site.start()
        for name, *arguments in calls:
            result = getattr(steps, name)(*arguments)
            line = {"step": ":".join([name, *arguments]), "agents": site.swarm.size, **result,
                    "closed": site.swarm.take_failures(), "rig": site.swarm.take_lateness(),
                    "host_load": round(os.getloadavg()[0])}
            if result:
                print(json.dumps(line, separators=(",", ":")), flush=True)
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)  # a second one would leave processes running
        site.stop()


if __name__ == "__main__":
    main()
