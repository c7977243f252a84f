"""Records a data directory on which each leader of release 0.5.0 dies: python3 record_crashing_leaders.py NEW_FOLDER

HOLLOWMERE must name that release. test_crashing_leaders.py opens what it has written.
"""
import shutil
import sys
import tempfile
import time
from pathlib import Path

import harness
from harness import Cluster, Json, chain, edge_nodes, wait_for


def layout() -> Json:
    nodes: list[Json] = [{"id": name, "kind": "device"} for name in ("cam-1", "cam-2", "plc-1")]
    nodes[0]["host"] = ["edge-io"]
    nodes += [{"id": f"edge-{name}", "kind": "edge", "lanes": 1} for name in ("io", 1, 2, 3)]
    return {"cycle_us": 20_000, "slot_us": 125,
            "nodes": [{"id": "sw", "kind": "switch", "passive": True, "buffer_bytes": 1_500_000}, *nodes],
            "links": [{"id": f"to-{node['id']}", "a": node["id"], "b": "sw", "mbps": 1000} for node in nodes]}


def cancel_after_a_repair(cluster: Cluster) -> None:
    """The repair is made while an open changeover has taken the chain's protection off."""
    plain = chain("inspect", on=["edge-1", "edge-2", "edge-3"], deadline_us=200_000)
    other = chain("other", on=["edge-io"], source="cam-2", deadline_us=200_000)
    loading = {**other, "stages": [{**other["stages"][0], "program": "v2", "startup_us": 30_000_000}]}
    cluster.put(other, wait="running")
    server = edge_nodes(cluster.put({**plain, "protection": "edge"}, wait="running"))[0]
    changes = [{"op": "put", "chain": spec} for spec in (plain, loading)]
    change = cluster.call("POST", "/v1/changeovers", {"atomic": True, "changes": changes})["change_id"]
    cluster.silence(server)
    wait_for(lambda: (now := cluster.status("inspect"))["grants"] and server not in edge_nodes(now), "the repair")
    time.sleep(1.5)
    try:
        cluster.request("DELETE", f"/v1/changes/{change}", controller=(cluster.leader() + 1) % 3)
    except OSError:
        pass


def main(target: Path) -> None:
    with tempfile.TemporaryDirectory() as scratch, Cluster(Path(scratch), layout(), agents=1) as cluster:
        cancel_after_a_repair(cluster)
        controllers = cluster.manifest["controllers"]
        wait_for(lambda: sum(harness.alive(one["pid"]) for one in controllers) == 1, "two leaders to die")
        [last] = [one for one in controllers if harness.alive(one["pid"])]
        cluster.kill(last)
        shutil.copytree(last["data_dir"], target)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
