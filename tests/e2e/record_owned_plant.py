"""Records a stopped cluster on passive switches: python3 record_owned_plant.py NEW_FOLDER

It was run once, with release 0.6.0 as HOLLOWMERE, and wrote fixtures/passive-0.6.0. Never record that folder again.
The plant is full, so a release that books more for a stored grant would lose a chain. One agent has all nodes, so its
files hold the only copy of the counter's state.

    data/    a controller's directory, with chains in its snapshot and in its log
    agent/   the agent's --data-dir after an orderly stop
"""
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

import harness
from harness import Cluster, wait_for
from record_planned_stop import Recording

CELLS = range(4)
REAL = ("steady", "on-trial", "timed", "waiting")
KEY = {"Idempotency-Key": "fixture"}
COUNTER = """
import hollowmere, sys
for turn in hollowmere.stage("edge-1", "count", sys.argv[1]):
    count = (int.from_bytes(turn.state, "little") + 1).to_bytes(8, "little")
    turn.keep(count)
    turn.send(count)
"""
COUNTER_SINK = """
import hollowmere, sys
for result in hollowmere.sink("plc-2", "counter", sys.argv[1]):
    if not result.cause:
        print(int.from_bytes(result.payload, "little"), int(result.state_reset), flush=True)
"""


def plant():
    """A ring of four passive switches. The devices of cells 0 and 2 are hosted."""
    hosts = {"cam-0": ["edge-0", "edge-1"], "plc-0": ["edge-0", "edge-1"], "cam-2": ["edge-2"], "plc-2": ["edge-2"]}
    nodes, links = [], []
    for cell in CELLS:
        nodes += [{"id": f"sw-{cell}", "kind": "switch", "passive": True, "buffer_bytes": 512_000},
                  {"id": f"edge-{cell}", "kind": "edge", "lanes": 4, "jitter": "host"}]
        nodes += [{"id": name, "kind": "device", **({"host": hosts[name]} if name in hosts else {})}
                  for name in (f"cam-{cell}", f"plc-{cell}")]
        links += [{"id": f"ring-{cell}", "a": f"sw-{cell}", "b": f"sw-{(cell + 1) % len(CELLS)}"}]
        links += [{"id": f"to-{node['id']}", "a": node["id"], "b": f"sw-{cell}"} for node in nodes[-3:]]
    return {"cycle_us": 100_000, "slot_us": 500, "clock_error_us": 1, "jitter": {"host": {"table": [[15_000, 0]]}},
            "nodes": nodes, "links": [link | {"mbps": 1000, "delay_us": 5} for link in links]}


def real(name, program, **fields):
    return {"id": name, "source": "cam-0", "sink": "plc-0", "attached": True, "bytes": 20_000, "deadline_us": 1_000_000,
            "stages": [{"program": program, "wcet_us": 2_000, "out_bytes": 16}], **fields}


def counter():
    spec = real("counter", "count", source="cam-2", sink="plc-2", deadline_us=300_000)
    spec["stages"][0] |= {"state_bytes": 8, "on": ["edge-1"]}
    return spec


def keyed():
    return harness.chain("keyed", source="cam-3", sink="plc-3", deadline_us=300_000)


def filler(dice, name):
    kind = dice.choice([{}, {}, {"standby": True}, {"protection": "edge"}, {"rate_hz": 20}])
    return harness.chain(name, source=f"cam-{dice.choice(CELLS)}", sink=f"plc-{dice.choice(CELLS)}", **kind,
                         bytes=dice.choice([64, 1_500, 60_000, 400_000, 1_500_000]),
                         deadline_us=dice.choice([60_000, 100_000, 300_000]))


def restart_agent_with(cluster, data_dir):
    """The cluster must be down. `up` gives an agent no directory."""
    manifest = cluster.manifest
    manifest["agents"][0]["argv"] += ["--data-dir", str(data_dir)]
    (cluster.dir / "cluster.json").write_text(json.dumps(manifest))
    for process in manifest["agents"] + manifest["controllers"]:
        cluster.restart(process)
    cluster.wait_ready()


def start_programs(cluster, stack):
    """Returns a function that gives what the counter's sink has heard: each count, and whether it has begun anew."""
    (cluster.folder / "edge-3").write_text("fails")
    Recording(cluster, stack).start_programs(
        ("stage", "edge-1", "good"), ("stage", "edge-1", "better"), ("stage", "edge-3", "bad"),
        ("source", "cam-2", "counter"), *[(*end, name) for end in (("source", "cam-0"), ("sink", "plc-0"))
                                          for name in REAL])
    heard = cluster.folder / "heard"
    for code in (COUNTER, COUNTER_SINK):
        child = subprocess.Popen([sys.executable, "-B", "-c", code, cluster.dir],
                                 env={"PYTHONPATH": Path(__file__).parents[2] / "sdk"},
                                 stdout=stack.enter_context(heard.open("a")))
        stack.callback(child.wait)
        stack.callback(child.kill)
    return lambda: [tuple(map(int, line.split())) for line in heard.read_text().split("\n")[:-1]]


def fill(cluster, dice, names):
    for name in names:
        if cluster.request("PUT", f"/v1/chains/{name}", filler(dice, name)).status == 200:
            cluster.wait_state(name, "running")


def main(target):
    (target / "agent").mkdir(parents=True)
    dice = random.Random(1)
    with tempfile.TemporaryDirectory() as scratch, ExitStack() as stack:
        cluster = stack.enter_context(Cluster(Path(scratch), plant(), agents=1))
        cluster.down()
        restart_agent_with(cluster, (target / "agent").resolve())
        heard = start_programs(cluster, stack)
        wait_for(lambda: len(cluster.get("/v1/cluster")["programs"]) >= 14, "the programs")
        for spec in (counter(), *(real(name, "good") for name in REAL)):
            cluster.put(spec, wait="running")
        # No program is attached to that camera, so the new spec waits. `room` keeps a place free for the trial.
        cluster.put(real("waiting", "better", source="cam-1"))
        cluster.put(harness.chain("room", on=["edge-3"], source="cam-0", sink="plc-0", bytes=400_000,
                                  deadline_us=1_000_000), wait="running")
        Recording(cluster, stack).apply([real("timed", "better")], "--at", "+24h")
        fill(cluster, dice, (f"saved-{index}" for index in range(40)))
        cluster.cli("token", "create", "any")  # which makes a snapshot
        cluster.request("PUT", "/v1/chains/keyed", keyed(), headers=KEY)
        fill(cluster, dice, (f"logged-{index}" for index in range(80)))
        cluster.call("DELETE", "/v1/chains/room")
        wait_for(lambda: len(heard()) > 60 and not cluster.status("room")["grants"], "the counter")
        cluster.put(real("on-trial", "bad"))
        wait_for(lambda: all(grant["phase"] == "active" for grant in cluster.status("on-trial")["grants"]), "the trial")
        for name in ("plant", "ledger"):
            (target / f"{name}.json").write_text(json.dumps(cluster.get(f"/v1/{name}")) + "\n")
        (target / "backup").write_bytes(cluster.get("/v1/backup"))
        data = cluster.controller(cluster.leader())["data_dir"]
        for index in range(3):
            cluster.kill(cluster.controller(index))
        agent = cluster.manifest["agents"][0]["pid"]
        os.kill(agent, signal.SIGTERM)
        wait_for(lambda: not harness.alive(agent), "the agent to stop")
        (target / "last-count").write_text(f"{heard()[-1][0]}\n")
        shutil.copytree(data, target / "data")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
