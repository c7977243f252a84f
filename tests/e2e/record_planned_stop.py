"""Records three stopped controllers with chains in every state of a change: python3 record_planned_stop.py NEW_FOLDER

It was run once, with release 0.4.0 as HOLLOWMERE, and wrote fixtures/changes-0.4.0. Never record that folder again.
The controllers are killed one after another, so their logs end at different places:

    behind/    lacks every change of an attached chain
    confirmed/ has all that a client was told
    ahead/     was the leader, and also has the put of `unconfirmed`, which reached no other controller
"""
import json
import shutil
import subprocess
import sys
import tempfile
from contextlib import ExitStack, suppress
from pathlib import Path

import harness
from harness import Cluster, wait_for
from test_real_frames import plant

ATTACHED = ("steady", "waiting", "on-trial", "timed", "in-changeover", "dormant")


def attached(name, program, **fields):
    return harness.chain(name, attached=True, bytes=100, deadline_us=1_000_000,
                         stages=[{"program": program, "wcet_us": 2_000, "out_bytes": 16}], **fields)


def simulated(name, **fields):
    return harness.chain(name, deadline_us=1_000_000, **fields)


class Recording:
    def __init__(self, cluster, stack):
        self.cluster, self.stack, self.programs = cluster, stack, {}

    def start_programs(self, *programs):
        for arguments in programs:
            child = subprocess.Popen([sys.executable, "-B", Path(__file__).with_name("moody_program.py"),
                                      self.cluster.folder, *arguments], stdout=subprocess.DEVNULL)
            self.stack.callback(child.wait)
            self.stack.callback(child.kill)
            self.programs[arguments] = child

    def attach(self, *programs):
        self.start_programs(*programs)
        wait_for(lambda: len(self.cluster.get("/v1/cluster")["programs"]) == len(self.programs), "the programs")

    def apply(self, specs, *options):
        (self.cluster.folder / "specs.json").write_text(json.dumps(specs))
        self.cluster.cli("apply", "-f", self.cluster.folder / "specs.json", *options)

    def start_chains(self):
        (self.cluster.folder / "edge-2").write_text("fails")
        self.attach(("stage", "edge-1", "good"), ("stage", "edge-1", "better"), ("stage", "edge-2", "bad"),
                    ("stage", "edge-3", "gone"), *[("source", "cam-1", name) for name in ATTACHED],
                    *[("sink", "plc-1", name) for name in ATTACHED])
        for name in ATTACHED:
            self.cluster.put(attached(name, "gone" if name == "dormant" else "good"), wait="running")
        for name in ("plain", "pruned", "retired"):
            self.cluster.put(simulated(name), wait="running")
        self.cluster.call("DELETE", "/v1/chains/retired")

    def begin_lasting_changes(self):
        self.apply([attached("timed", "better"), simulated("timed-new")], "--at", "+24h")
        # No program is attached to the other camera, so these two new specs wait.
        self.cluster.put(attached("waiting", "better", source="cam-2"))
        self.cluster.put(attached("dormant", "better", source="cam-2"))
        self.programs["source", "cam-1", "dormant"].kill()
        wait_for(lambda: self.cluster.delivery()["dormant"]["missed"].get("absent", 0) > 5, "the camera to be missed")
        self.programs["stage", "edge-3", "gone"].kill()
        wait_for(lambda: "edge-3" not in harness.edge_nodes(self.cluster.status("dormant")), "the old path to be lost")

    def begin_trials(self):
        self.cluster.put(attached("on-trial", "bad"))
        self.cluster.call("POST", "/v1/changeovers", {"atomic": True, "changes": [
            {"op": "put", "chain": attached("in-changeover", "bad")}, {"op": "put", "chain": simulated("added")},
            {"op": "retire", "id": "pruned"}]})
        wait_for(lambda: all(grant["phase"] == "active" for name in ("on-trial", "in-changeover")
                             for grant in self.cluster.status(name)["grants"]), "the trials to begin")


def main(target):
    target.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as scratch, ExitStack() as stack:
        cluster = stack.enter_context(Cluster(Path(scratch), plant(), agents=6))
        recording = Recording(cluster, stack)
        recording.start_chains()
        for name in ("kept", "revoked"):
            (target / f"{name}.token").write_text(cluster.cli("token", "create", name).stdout)
        leader = cluster.leader()
        behind, confirmed, ahead = (cluster.controller((leader + step) % 3) for step in (1, 2, 3))
        cluster.delivery()
        cluster.kill(behind)
        cluster.cli("token", "revoke", "revoked")
        cluster.request("PUT", "/v1/chains/keyed", simulated("keyed"), leader, {"Idempotency-Key": "fixture"})
        recording.begin_lasting_changes()
        (target / "delivery.json").write_text(json.dumps(cluster.get("/v1/delivery")) + "\n")
        recording.begin_trials()
        (target / "ledger.json").write_text(json.dumps(cluster.get("/v1/ledger")) + "\n")
        (target / "backup").write_bytes(cluster.get("/v1/backup"))
        cluster.kill(confirmed)
        with suppress(TimeoutError):
            cluster.request("PUT", "/v1/chains/unconfirmed", simulated("unconfirmed"), leader, timeout=0.2)
        cluster.kill(ahead)
        for name, controller in (("behind", behind), ("confirmed", confirmed), ("ahead", ahead)):
            shutil.copytree(controller["data_dir"], target / name)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
