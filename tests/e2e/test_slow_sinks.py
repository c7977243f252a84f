"""N1871: a PLC gets its results in order when its host changes, also if the former host's program is behind."""
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import harness
from harness import wait_for
from test_real_frames import PERIOD_US

SINK = """
import json, sys, time, hollowmere
for result in hollowmere.sink("plc-1", "c"):
    print(json.dumps([time.monotonic(), result.instance, result.cause]), flush=True)
    time.sleep(float(sys.argv[1]))
"""
SOURCE = "import hollowmere\nfor turn in hollowmere.source('cam-1', 'c'): turn.send(b'x')"
STAGE = "import hollowmere\nfor turn in hollowmere.stage('edge-3', 'm'): turn.send(b'x')"


def plant():
    nodes = [{"id": f"edge-{n}", "kind": "edge", "lanes": 1, "jitter": "host"} for n in (1, 2, 3)]
    nodes += [{"id": "cam-1", "kind": "device", "host": ["edge-3"]},
              {"id": "plc-1", "kind": "device", "host": ["edge-1", "edge-2"]}]
    links = [{"id": f"to-{node['id']}", "a": "sw", "b": node["id"], "mbps": 1000} for node in nodes]
    return {"cycle_us": PERIOD_US, "slot_us": 500, "jitter": {"host": {"table": [[40_000, 0]]}}, "links": links,
            "nodes": [*nodes, {"id": "sw", "kind": "switch", "passive": True, "buffer_bytes": 2_000_000}]}


class SlowSinks(harness.TestCase):
    def program(self, node, *arguments):
        environment = {**os.environ, "PYTHONPATH": str(Path(__file__).parents[2] / "sdk"),
                       "HOLLOWMERE_SOCKET": str(self.cluster.dir / f"programs/{node}.sock")}
        child = subprocess.Popen([sys.executable, "-B", "-c", *arguments], env=environment,
                                 stdout=self.enterContext((self.folder / node).open("a")))
        self.addCleanup(child.wait)
        self.addCleanup(child.kill)
        return child

    def words(self, host):
        return list(map(json.loads, (self.folder / host).read_text().split("\n")[:-1]))

    def good_results(self, host):
        return [(at, instance) for at, instance, cause in self.words(host) if cause is None]

    def run_through_first_host(self, periods_for_a_result, deadline_us):
        """Returns the sink's process on that host."""
        self.cluster = self.start(plant(), controllers=1, agents=3, metered=True)
        self.program("edge-3", SOURCE)
        self.program("edge-3", STAGE)
        sink = self.program("edge-1", SINK, str(periods_for_a_result * PERIOD_US / 1e6))
        self.program("edge-2", SINK, "0")
        wait_for(lambda: len(self.cluster.get("/v1/cluster")["programs"]) == 4, "the programs")
        self.cluster.cli("cordon", "edge-2")
        spec = harness.chain("c", attached=True, bytes=100, deadline_us=deadline_us)
        spec["stages"][0]["program"] = "m"
        wait_for(lambda: self.cluster.request("PUT", "/v1/chains/c", spec).status == 200, "room for the chain")
        wait_for(lambda: len(self.good_results("edge-1")) >= 30, "a backlog")
        self.cluster.cli("uncordon", "edge-2")
        return sink

    def test_the_former_hosts_program_hears_nothing_once_the_next_has_begun(self):
        sink = self.run_through_first_host(0, 1_000_000)
        sink.send_signal(signal.SIGSTOP)
        self.cluster.cli("drain", "edge-1", "--no-wait")
        wait_for(lambda: len(self.good_results("edge-2")) >= 5, "results from the next host")
        before = len(self.words("edge-1"))
        sink.send_signal(signal.SIGCONT)
        more = len(self.words("edge-2")) + 20
        wait_for(lambda: len(self.words("edge-2")) >= more, "further results")
        # It may have been stopped with one in its hand.
        self.assertLessEqual(len(self.words("edge-1")[before:]), 1)

    def test_the_next_host_waits_for_the_backlog(self):
        self.run_through_first_host(1.3, 3_000_000)
        self.cluster.cli("drain", "edge-1")
        wait_for(lambda: len(self.good_results("edge-2")) >= 30, "results from the next host")
        instances = [instance for _, instance in sorted(self.good_results("edge-1") + self.good_results("edge-2"))]
        self.assertTrue(instances == sorted(instances) or self.cluster.stalls.may_have_raised_alarms(), instances)
