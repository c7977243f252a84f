"""Three chains of real frames on a ring of four bridges, for the tests and for bench/bridges.py.

    cam-a, cam-b, cam-c ── sw-1 ─r1─ sw-2
                            │r4        │r2
           edge-2, plc-c ── sw-4 ─r3─ sw-3 ── edge-1, plc-a, plc-b

Chains a and b cross the ring to edge-1, by either side. Chain c takes r4 to edge-2.
"""
import json
import sys

from rings import edge, harness, ring

import checked_program
from bed import Cluster

PERIOD_US = 100_000
SERVERS = {"a": "edge-1", "b": "edge-1", "c": "edge-2"}


def plant(stall_us, mbps=100, period_us=PERIOD_US):
    def device(name):
        return {"id": name, "kind": "device", "stall": "host"}
    ends = [(edge(1, jitter="host"), 3), (edge(2, jitter="host"), 4)]
    for chain, switch in zip(SERVERS, (3, 3, 4)):
        ends += [(device(f"cam-{chain}"), 1), (device(f"plc-{chain}"), switch)]
    return ring(4, ends, mbps, cycle_us=period_us, clock_error_us=500, jitter={"host": {"table": [[stall_us, 0]]}})


class RunningRing(Cluster):
    def run_chains(self, deadline_us, wcet_us=10_000, **fields):
        for server in set(SERVERS.values()):
            for _ in range(2):
                self.program(server, "stage", "reverse")
        for chain, server in SERVERS.items():
            self.program(f"cam-{chain}", "source", chain)
            with open(self.folder / f"{chain}.jsonl", "w") as log:
                self.program(f"plc-{chain}", "sink", chain, stdout=log)
        harness.wait_for(lambda: sum(each["processes"] for each in self.get("/v1/cluster")["programs"]) == 10,
                         "the programs to attach")
        self.cli("apply", "-f", "-", given=json.dumps([
            {"id": chain, "source": f"cam-{chain}", "sink": f"plc-{chain}", "attached": True, "release_us": 0,
             "deadline_us": deadline_us, "bytes": checked_program.FRAME_BYTES, **fields,
             "stages": [{"program": "reverse", "on": [server], "wcet_us": wcet_us,
                         "out_bytes": checked_program.FRAME_BYTES // 2}]} for chain, server in SERVERS.items()]))
        self.await_results(SERVERS)
        return self

    def run_loop(self, period_us, deadline_us):
        """Adds a control loop of small messages, on the same ways as chain a."""
        self.program("edge-1", "stage", "control")
        self.program("cam-a", "source", "loop")
        with open(self.folder / "loop.jsonl", "w") as log:
            self.program("plc-a", "sink", "loop", stdout=log)
        harness.wait_for(lambda: sum(each["processes"] for each in self.get("/v1/cluster")["programs"]) == 13,
                         "the loop's programs to attach")
        self.cli("apply", "-f", "-", given=json.dumps(
            {"id": "loop", "source": "cam-a", "sink": "plc-a", "attached": True, "period_us": period_us,
             "deadline_us": deadline_us, "bytes": checked_program.LOOP_BYTES,
             "stages": [{"program": "control", "on": ["edge-1"], "wcet_us": period_us // 10,
                         "out_bytes": checked_program.LOOP_BYTES // 2}]}))
        self.await_results(["loop"])

    def program(self, node, role, name, **options):
        self.start(node, sys.executable, "-B", checked_program.__file__, self.folder / node, role, node, name,
                   **options)

    def status(self, chain):
        return self.get(f"/v1/chains/{chain}")

    def links_of(self, chain):
        return {link for grant in self.status(chain)["grants"] for hop in grant["hops"] for link in hop.get("links", [])
                if grant["phase"] == "active"}

    def heard(self, chain):
        return [json.loads(line) for line in (self.folder / f"{chain}.jsonl").read_text().split("\n")[:-1]]

    def await_results(self, chains, count=3):
        before = {chain: len(self.heard(chain)) for chain in chains}
        for chain, first in before.items():
            harness.wait_for(lambda: sum(not line["cause"] for line in self.heard(chain)[first:]) >= count,
                             f"results of {chain}")
