"""Records a ledger with the faults that release 0.3.0 could admit: python3 record_unproven.py NEW_FOLDER

HOLLOWMERE must name that release. test_unproven_ledgers.py opens what it has written.
"""
import copy
import json
import shutil
import sys
import tempfile
import threading
import time
from pathlib import Path

import harness
from harness import Cluster, Json


def layout() -> Json:
    single = ["cam", "plc", "plc2", "plc3", "far", "real", "real-plc"]
    double = ["e1", "e2", "cam2", "plc4"]
    nodes = [{"id": name, "kind": "switch"} for name in ("s1", "s2")]
    nodes += [{"id": name, **({"kind": "edge", "lanes": 2} if name[0] == "e" else {"kind": "device"})}
              for name in single + double]
    cables = [("s1", name) for name in ["s2", *single, *double]] + [("s2", name) for name in double]
    return {"cycle_us": 10_000, "slot_us": 125, "nodes": nodes,
            "links": [{"id": f"{a}~{b}", "a": a, "b": b, "mbps": 1000} for a, b in cables]}


def line(name: str, source: str, sink: str, **fields: object) -> Json:
    return {"id": name, "source": source, "sink": sink, "deadline_us": 40_000, "bytes": 1000, **fields}


def put_with(cluster: Cluster, spec: Json, grants: list[Json]) -> None:
    cluster.call("POST", "/v1/changeovers", {"changes": [{"op": "put", "chain": spec, "grants": grants}]})


def wrap_a_sum(cluster: Cluster) -> None:
    """The odd chain's amounts cancel the first one's, whose slots the second then gets."""
    first = cluster.put(line("first", "cam", "plc", bytes=1_100_000, release_us=0), wait="running")
    odd = line("odd", "cam", "plc3", bytes=100, stages=[{"program": "p", "wcet_us": [1000, 1100], "out_bytes": 100}])
    grants = cluster.put(odd, dry_run="true")["grants"]
    runs = grants[0]["hops"][0]["runs"]
    held = [0] * 80
    for start, count, amount in first["grants"][0]["hops"][0]["runs"] + runs:
        for slot in range(start, start + count):
            held[slot % 80] += amount
    runs += [[160, 80 * 7, 1 << 29]] + [[720 + slot, 1, (1 << 29) - held[slot]] for slot in range(80)]
    put_with(cluster, odd, grants)
    put_with(cluster, {**first["spec"], "id": "second", "sink": "plc2"},
             json.loads(json.dumps(first["grants"]).replace("s1~plc", "s1~plc2")))


def edit_during_a_plant_change(cluster: Cluster) -> None:
    spec = line("late", "plc3", "far")
    cluster.put(spec, wait="running")
    slower = copy.deepcopy(layout())
    next(link for link in slower["links"] if link["b"] == "far")["delay_us"] = 20_000
    edit = threading.Timer(0.1, cluster.put, [{**spec, "deadline_us": 15_000}])
    edit.start()
    cluster.call("PUT", "/v1/plant", slower)
    edit.join()


def main(target: Path) -> None:
    target.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as scratch, Cluster(Path(scratch), layout(), agents=2) as cluster:
        wrap_a_sum(cluster)
        edit_during_a_plant_change(cluster)
        for size in (108_000, 100_000, 119_000):
            cluster.put(line("headers", "real", "real-plc", attached=True, bytes=size))
            time.sleep(0.5)
        twins = line("twins", "cam2", "plc4", stages=[{"wcet_us": 1000, "out_bytes": 100}])
        cluster.put({**twins, "protection": "full"}, wait="running")
        cluster.put({**twins, "standby": True}, wait="running")
        time.sleep(1)
        (target / "plant.json").write_text(json.dumps(cluster.get("/v1/plant")) + "\n")
        (target / "ledger.json").write_text(json.dumps(cluster.get("/v1/ledger")) + "\n")
        (target / "backup").write_bytes(cluster.get("/v1/backup"))
        data = Path(cluster.controller(cluster.leader())["data_dir"])
        for index in range(len(cluster.urls)):
            cluster.kill(cluster.controller(index))
        harness.wait_for(lambda: not any(harness.alive(one["pid"]) for one in cluster.manifest["controllers"]))
        shutil.copytree(data, target / "data")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
