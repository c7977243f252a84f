"""Real bytes pass real programs and agents: whole, in order and once, whatever happens to the chain's grants.

Lateness is only reported. It is the machine's.
"""
import collections
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import checked_program
import harness

PERIOD_US = 50_000
DEADLINE_US = 1_500_000  # so that the cause of a miss is counted, even on a host that stalls
EDGES = ["edge-1", "edge-2", "edge-3"]
MORE_THAN_ON_THEIR_WAY = DEADLINE_US // PERIOD_US + 5
OF_A_BUSY_HOST = {"jitter", "host_lag", "overran"}


def plant():
    layout = harness.plant(cycle_us=PERIOD_US, slot_us=500, jitter={"host": {"table": [[40_000, 0]]}})
    for part in layout["links"] + [node for node in layout["nodes"] if node["kind"] == "edge"]:
        part["jitter"] = "host"
    return layout


def chain(on=None, **fields):
    stage = {"program": "reverse", "wcet_us": 10_000, "out_bytes": checked_program.FRAME_BYTES // 2}
    return {"id": "c", "source": "cam-1", "sink": "plc-1", "deadline_us": DEADLINE_US, "attached": True,
            "bytes": checked_program.FRAME_BYTES, "stages": [{**stage, **({"on": on} if on else {})}], **fields}


class RealFrames(harness.TestCase):
    def setUp(self):
        super().setUp()
        self.cluster = self.start(plant(), agents=6)
        self.log = self.folder / "sink.jsonl"
        self.stages = {node: self.program("stage", node, "reverse") for node in EDGES}
        self.program("source", "cam-1", "c")
        self.program("sink", "plc-1", "c", stdout=self.enterContext(self.log.open("w")))

    def program(self, *arguments, **options):
        script = Path(checked_program.__file__)
        child = subprocess.Popen([sys.executable, "-B", script, self.cluster.dir, *arguments], **options)
        self.addCleanup(child.wait)
        self.addCleanup(child.kill)
        return child

    def put(self, spec):
        """It is refused until its programs have attached."""
        harness.wait_for(lambda: self.cluster.request("PUT", "/v1/chains/c", spec).status == 200, "room for the chain")
        return self.settled()

    def settled(self, test=lambda status: True):
        def status_if_settled():
            status = self.cluster.status("c")
            steady = all(grant["phase"] == "active" for grant in status["grants"] + status.get("fallbacks", []))
            return status["state"] == "running" and steady and test(status) and status
        return harness.wait_for(status_if_settled, "the chain to settle")

    def heard(self):
        return [json.loads(line) for line in self.log.read_text().split("\n")[:-1]]

    def wait_for_results(self, count=5):
        """Returns all that the sink has heard."""
        before = len(self.heard())
        harness.wait_for(lambda: sum(line["cause"] is None for line in self.heard()[before:]) >= count, "results")
        return self.heard()

    def check_sink(self):
        """Returns how often it heard each cause."""
        heard = self.wait_for_results()
        cycles = [line["instance"] // PERIOD_US for line in heard]
        self.assertEqual(cycles, list(range(cycles[0], cycles[0] + len(cycles))))
        self.assertEqual([line for line in heard if not line["intact"] or line["skipped"]], [])
        causes = collections.Counter(line["cause"] for line in heard if line["cause"])
        latest_us = max(line["late_us"] for line in heard if line["cause"] is None)
        print(f"{len(heard)} periods, missed {dict(causes)}; the latest result had {-latest_us} us to spare")
        return causes

    def check_counts(self):
        """Each period since the chain ran is counted once, as what its sink heard. Returns the misses."""
        self.cluster.call("DELETE", "/v1/chains/c")
        harness.wait_for(lambda: not any(status["grants"] for status in self.cluster.get("/v1/ledger")["chains"]))
        row = self.cluster.delivery()["c"]
        harness.wait_for(lambda: len(self.heard()) >= row["cycles"], "the sink to catch up")
        self.assertEqual(row["cycles"], row["on_time"] + sum(row["missed"].values()))
        harness.wait_for(lambda: sum(line["cause"] is None for line in self.heard()) >= row["on_time"], "each result")
        self.assertGreater(row["on_time"], 0)
        return row["missed"]

    def test_a_move_a_drain_and_a_standby_lose_nothing(self):
        self.put(chain(on=["edge-1"]))
        uncounted = len(self.wait_for_results(10))
        self.put(chain(on=["edge-2", "edge-3"]))
        self.wait_for_results()
        drained = harness.edge_nodes(self.settled())[0]
        self.cluster.cli("drain", drained)
        self.settled(lambda status: drained not in harness.edge_nodes(status))
        self.wait_for_results()
        self.put(chain(standby=True))
        first = harness.edge_nodes(self.settled(lambda status: len(status["grants"]) == 2))[0]
        self.wait_for_results()
        self.cluster.kill(self.cluster.agent(first))
        self.wait_for_results(MORE_THAN_ON_THEIR_WAY)
        self.check_sink()
        heard = self.heard()[uncounted:]
        self.wait_for_results(MORE_THAN_ON_THEIR_WAY)  # by then all of those have been counted
        causes = {line["cause"] for line in heard} - {None}
        counted = {cause for cause, count in self.check_counts().items() if count > 0}
        self.assertLessEqual(counted, OF_A_BUSY_HOST)
        # If the news of a late frame is late too, the sink has been told that it is lost.
        self.assertLessEqual(causes, {"late", "overran", "lost"} if counted else set())

    def test_a_new_spec_that_gives_no_result_is_taken_back(self):
        good = chain(on=["edge-1"])
        self.put(good)

        def too_small(node):
            return {**good, "stages": [{**good["stages"][0], "out_bytes": 100, "on": [node]}]}
        harness.wait_for(lambda: all(self.cluster.get(f"/v1/nodes/{node}")["programs"] for node in EDGES), "all stages")
        said = self.cluster.cli("apply", "-f", self.write("c.json", too_small("edge-2")), expect=3).stdout
        self.assertIn("no_result", said)
        self.assertEqual(self.cluster.put(too_small("edge-3"), wait="running", expect=409)["reason"], "no_result")
        status = self.settled()
        self.assertEqual((status["spec"]["stages"], status["failed_change"]["reason"]), (good["stages"], "no_result"))
        self.assertIn("too_large", self.check_sink())

    def test_a_fallback_takes_over_without_a_controller(self):
        self.put(chain(protection="edge"))
        status = self.settled(lambda status: not status.get("protection_missing"))
        node = harness.edge_nodes(status)[0]
        self.wait_for_results()
        for process in [*self.cluster.manifest["controllers"], self.cluster.agent(node)]:
            os.kill(process["pid"], signal.SIGSTOP)
            self.addCleanup(os.kill, process["pid"], signal.SIGCONT)
        self.wait_for_results(MORE_THAN_ON_THEIR_WAY)
        print(f"its status allows a gap of {status['gap_us'] // PERIOD_US} periods")
        self.check_sink()

    def test_a_fallback_takes_over_from_a_dead_stage_without_a_controller(self):
        self.put(chain(protection="edge"))
        node = harness.edge_nodes(self.settled(lambda status: not status.get("protection_missing")))[0]
        self.wait_for_results()
        for process in self.cluster.manifest["controllers"]:
            os.kill(process["pid"], signal.SIGSTOP)
            self.addCleanup(os.kill, process["pid"], signal.SIGCONT)
        self.stages[node].kill()
        self.wait_for_results(MORE_THAN_ON_THEIR_WAY)
        self.check_sink()

    def test_the_sink_hears_why_while_a_dead_stage_is_replaced(self):
        node = harness.edge_nodes(self.put(chain()))[0]
        self.wait_for_results()
        # The repair could be over before the next frame comes, so it has to wait until one has found the stage dead.
        controllers = [process["pid"] for process in self.cluster.manifest["controllers"]]
        try:
            for pid in controllers:
                os.kill(pid, signal.SIGSTOP)
            self.stages[node].kill()
            harness.wait_for(lambda: any(line["cause"] == "absent" for line in self.heard()), "the cause")
        finally:
            for pid in controllers:
                os.kill(pid, signal.SIGCONT)
        self.settled(lambda status: node not in harness.edge_nodes(status))
        self.wait_for_results(20)
        self.assertTrue(self.check_sink())
        self.assertGreater(sum(self.check_counts().values()), 0)
