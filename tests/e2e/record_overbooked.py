"""Records two ledgers that release 0.5.0 has overbooked: python3 record_overbooked.py NEW_FOLDER

HOLLOWMERE must name that release. test_overbooked_ledgers.py opens what it has written.
"""
import copy
import json
import os
import shutil
import signal
import sys
import tempfile
import threading
import time
from pathlib import Path

import harness
from harness import Cluster, Json


def cable(a: str, b: str) -> Json:
    return {"id": f"{a}~{b}", "a": a, "b": b, "mbps": 1000}


def line(number: int, **fields: object) -> Json:
    return {"id": f"line-{number}", "source": f"cam-{number}", "sink": f"plc-{number}", "deadline_us": 200_000,
            "bytes": 20_000, **fields}


def plant(**switch: object) -> Json:
    devices = ["plc-1", "plc-2", "cam-1", "cam-2"]
    return {"cycle_us": 50_000, "slot_us": 500, "links": [cable("sw", name) for name in devices],
            "nodes": [{"id": "sw", "kind": "switch", **switch}] + [{"id": name, "kind": "device"} for name in devices]}


def camera_on_its_server() -> Json:
    layout = plant(carry_mbps=50)
    layout["nodes"].append({"id": "edge", "kind": "edge", "lanes": 1})
    layout["links"][-1:] = [cable("edge", "cam-2"), cable("sw", "edge")]
    return layout


def add_a_cable(cluster: Cluster, layout: Json) -> None:
    """N1501: the camera passes to the switch's agent, which cannot carry its pictures."""
    stage = threading.Thread(target=serve_model, args=[cluster], daemon=True)
    stage.start()
    spec = line(2, attached=True, bytes=1_000_000, stages=[{"program": "model", "wcet_us": 5000, "out_bytes": 100}])
    harness.wait_for(lambda: cluster.request("PUT", "/v1/chains/line-2", spec).status == 200)
    cluster.call("PUT", "/v1/plant", {**layout, "links": layout["links"] + [cable("sw", "cam-2")]})


def serve_model(cluster: Cluster) -> None:
    sys.path.append(str(Path(__file__).parents[2] / "sdk"))
    import hollowmere
    for _ in hollowmere.stage("edge", "model", directory=cluster.dir):
        pass


def put_beside_a_change(cluster: Cluster, layout: Json) -> None:
    """N1502: the switch has memory for the second line or for the foreign traffic, and gets both."""
    edited = copy.deepcopy(layout)
    edited["links"][0]["other_bytes"] = 25_000
    leader = cluster.leader()
    calls = [threading.Timer(0, cluster.request, ["PUT", "/v1/plant", edited, leader - 1]),
             threading.Timer(0.22, cluster.request, ["PUT", "/v1/chains/line-2", line(2), leader - 1])]
    for call in calls:
        call.start()
    time.sleep(0.2)  # a change of the plant waits 260 ms
    os.kill(cluster.controller(leader)["pid"], signal.SIGSTOP)
    time.sleep(0.13)
    os.kill(cluster.controller(leader)["pid"], signal.SIGCONT)
    for call in calls:
        call.join()


def record(target: Path, layout: Json, overbook) -> None:
    target.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as scratch, Cluster(Path(scratch), layout, agents=2) as cluster:
        cluster.put(line(1), wait="running")
        overbook(cluster, layout)
        cluster.cli("token", "create", "snapshot", "--role", "read")  # a new token makes each take a snapshot
        time.sleep(1)
        (target / "plant.json").write_text(json.dumps(cluster.get("/v1/plant")) + "\n")
        (target / "ledger.json").write_text(json.dumps(cluster.get("/v1/ledger")) + "\n")
        harness.run("verify", target / "plant.json", target / "ledger.json", expect=1)
        (target / "backup").write_bytes(cluster.get("/v1/backup"))
        data = Path(cluster.controller(cluster.leader())["data_dir"])
        cluster.down()
        shutil.copytree(data, target / "data")


if __name__ == "__main__":
    record(Path(sys.argv[1]) / "added-cable", camera_on_its_server(), add_a_cable)
    record(Path(sys.argv[1]) / "put-beside-change", plant(passive=True, buffer_bytes=30_000), put_beside_a_change)
