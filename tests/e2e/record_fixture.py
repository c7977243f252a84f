"""Records a stopped controller's data directory as a fixture: python3 record_fixture.py NEW_FOLDER

Run it once for each new storage format or feature version, with a folder in tests/replica/fixtures. Never record an
old one again: each is there to show that later versions open what an earlier one wrote.
"""
import copy
import json
import shutil
import sys
import tempfile
from pathlib import Path

import harness
from harness import Cluster, chain


def layout() -> harness.Json:
    jitter = {"noisy": {"exponential_p99_us": 200}, "measured": {"table": [[50, 0.5], [400, 0.01], [600, 0]]}}
    plant = harness.plant(edges=4, jitter=jitter, jitter_independent=True)
    plant["links"][0]["jitter"] = "noisy"
    plant["nodes"][3]["jitter"] = "measured"
    return plant


def wait_settled(cluster: Cluster) -> None:
    def is_settled(status: harness.Json) -> bool:
        if status["state"] != "running":
            return not status["grants"]
        lacks = status.get("protection_missing") or status.get("standby_missing")
        return not lacks and all(held["phase"] == "active" for held in status["grants"] + status.get("fallbacks", []))

    harness.wait_for(lambda: all(map(is_settled, cluster.get("/v1/ledger")["chains"])), "every old grant to be freed")


def churn(cluster: Cluster, tag: str, doomed: str) -> None:
    """Uses every kind of command, and leaves chains in every lasting state."""
    cluster.put(chain(f"{tag}-twin", standby=True), wait="running")
    cluster.put(chain(f"{tag}-moved", release_us=250, priority=9), wait="running")
    cluster.put(chain(f"{tag}-moved", wcet_us=1500), wait="running")
    model = chain(f"{tag}-protected", protection="full", survival_us=50_000, deadline_us=60_000)
    model["stages"][0].update(program="surface", memory_mb=3000, wcet_us_on={"gpu": 800})
    cluster.put(model, wait="running")
    cluster.put({**model, "priority": 7})
    cluster.put(chain(f"{tag}-camera", rate_hz=100, deadline_us=40_000), wait="running")
    for name in ("a", "b"):
        seat = {"program": "small", "wcet_us": [600, 700, 800], "out_bytes": 64}
        cluster.put(chain(f"{tag}-seat-{name}", stages=[seat]), wait="running")
    cluster.put({"id": f"{tag}-graph", "deadline_us": 40_000, "stages": [{"wcet_us": 300, "out_bytes": 64}],
                 "sources": [{"node": "cam-1", "bytes": 900}, {"node": "cam-2", "bytes": 700}],
                 "sinks": [{"node": "plc-1"}, {"node": "cam-2"}]}, wait="running")
    cluster.put(chain(f"{tag}-pinned", on=[doomed]), wait="running")
    cluster.put(chain(f"{tag}-old"), wait="running")
    cluster.put(chain(f"{tag}-old", wcet_us=1200), wait="running", interrupt="true")
    cluster.put(chain(f"{tag}-gone"), wait="running")
    cluster.call("DELETE", f"/v1/chains/{tag}-gone")
    cluster.put(chain(f"{tag}-impossible", deadline_us=500), expect=409)
    changes = [{"op": "retire", "id": f"{tag}-old"}, {"op": "put", "chain": chain(f"{tag}-new")}]
    cluster.call("POST", "/v1/changeovers?wait=running", {"atomic": True, "changes": changes})
    cluster.call("POST", "/v1/maintenance", {"action": "cordon", "nodes": [doomed]})
    cluster.call("POST", "/v1/maintenance", {"action": "drain", "nodes": ["edge-1"]})
    wait_settled(cluster)
    cluster.call("POST", "/v1/maintenance", {"action": "uncordon", "nodes": ["edge-1"]})

    plant = cluster.get("/v1/plant")
    broken = copy.deepcopy(plant)
    broken["links"][0]["mbps"] = 1
    cluster.call("PUT", "/v1/plant", broken, expect=409)
    plant["links"][1]["mbps"] += 1000
    plant["nodes"].append({"id": f"{tag}-cam", "kind": "device"})
    plant["links"].append({"id": f"{tag}-cam:cell", "a": f"{tag}-cam", "b": "cell", "mbps": 10, "delay_us": 5})
    cluster.call("PUT", "/v1/plant", plant)
    cluster.up()

    # It needs most of its camera's link, so it can be placed again only in exchange for its failed grant.
    spec = chain(f"{tag}-greedy", source=f"{tag}-cam", bytes=8000, on=["edge-1", "edge-2"])
    greedy = cluster.put(spec, wait="running")
    victim = cluster.agent(harness.edge_nodes(greedy)[0])
    cluster.kill(victim)
    harness.wait_for(lambda: harness.edge_nodes(cluster.status(f"{tag}-greedy")) != harness.edge_nodes(greedy))
    cluster.wait_state(f"{tag}-greedy", "running")
    cluster.restart(victim)

    cluster.kill(cluster.agent(doomed))
    cluster.wait_state(f"{tag}-pinned", "revoked")
    wait_settled(cluster)


def main(target: Path) -> None:
    target.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as scratch:
        # A restore is the quick way to a snapshot that holds chains and decisions.
        backup = Path(scratch, "backup")
        with Cluster(Path(scratch, "first"), layout()) as first:
            churn(first, "saved", "edge-4")
            backup.write_bytes(first.get("/v1/backup"))
        second = Cluster(Path(scratch, "second"), layout())
        try:
            harness.run("up", "--backup", backup, "--dir", second.dir)
            churn(second, "logged", "edge-3")
            second.request("PUT", "/v1/chains/keyed", chain("keyed"), headers={"Idempotency-Key": "fixture"})
            second.wait_state("keyed", "running")
            (target / "ledger.json").write_text(json.dumps(second.verify()) + "\n")
            (target / "backup").write_bytes(second.get("/v1/backup"))
            data = Path(second.controller(second.leader())["data_dir"])
            for index in range(len(second.urls)):
                second.kill(second.controller(index))
        finally:
            second.down()
        shutil.copytree(data, target / "data")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
