import json
import os
import subprocess
import sys
from pathlib import Path
from unittest import mock

import harness

sys.path.insert(0, str(Path(__file__).parents[2] / "sdk"))
import hollowmere  # noqa: E402


class MeasureHost(harness.TestCase):
    def measured(self, *prefix):
        done = subprocess.run([*prefix, harness.BINARY, "measure-host", "-o", "json"],
                              capture_output=True, encoding="utf-8", timeout=3 * harness.PATIENCE_S, check=True)
        self.assertNotIn("not_timed", done.stderr)
        return json.loads(done.stdout)

    def test_its_pauses_make_a_profile_that_says_how_many_samples_a_proof_needs(self):
        done = subprocess.run([harness.BINARY, "measure-host", "--pauses", "1", "-o", "json"], capture_output=True,
                              encoding="utf-8", timeout=3 * harness.PATIENCE_S, check=True)
        found = json.loads(done.stdout)
        self.assertEqual((found["samples"], found["enough"]), (1000, False))
        self.assertGreater(found["samples_needed"], 100_000)
        self.assertGreater(found["jitter"]["host"]["table"][-1][1], 0)

    def test_it_times_the_real_code_on_the_cores_that_it_may_use(self):
        costs = self.measured("taskset", "-c", str(min(os.sched_getaffinity(0))))
        machine = costs["machine"]
        self.assertLessEqual(machine["cores"], 1)
        # No cipher does 100 GB/s on one core, and no call of the kernel takes 50 ns.
        self.assertGreater(min(machine["byte_in_ps"], machine["byte_out_ps"]), 10)
        self.assertGreater(min(machine[name] for name in ("turn_ns", "message_ns", "parcel_out_ns")), 50)
        self.assertEqual(costs["carry_mbps"], min(costs["in_mbps"], costs["out_mbps"]))
        self.assertLess(costs["in_mbps"], 8e6 / machine["byte_in_ps"])

    def test_the_ledger_has_each_agents_own_timing(self):
        self.enterContext(mock.patch.dict(os.environ))
        os.environ.pop("HOLLOWMERE_OVERBOOK", None)
        cluster = self.start(controllers=1, agents=2)
        agents = cluster.get("/v1/ledger")["agents"]
        self.assertCountEqual([sorted(agent["nodes"]) for agent in agents],
                              [sorted(agent["serves"]) for agent in cluster.get("/v1/cluster")["agents"]])
        self.assertEqual(len(agents), 2)
        for agent in agents:
            self.assertGreater(agent["machine"]["turn_ns"], 500)
            self.assertEqual(agent["machine"]["packet_ns"], 0, "loopback has no card")

    def test_real_frames_are_admitted_by_that_timing_and_no_more_than_it_allows(self):
        self.enterContext(mock.patch.dict(os.environ))
        os.environ.pop("HOLLOWMERE_OVERBOOK", None)
        layout = harness.plant(edges=1, cycle_us=100_000, slot_us=25, jitter={"host": {"table": [[40_000, 0]]}})
        for link in layout["links"]:
            link.update(jitter="host", mbps=100_000)
        cluster = self.start(layout, controllers=1, agents=1)
        source, sink = hollowmere.source("cam-1", "c", cluster.dir), hollowmere.sink("plc-1", "c", cluster.dir)
        group = hollowmere.Group([source, sink])
        self.addCleanup(group.close)
        spec = harness.chain("c", attached=True, stages=[], bytes=8, deadline_us=1_000_000, readmit=True)
        cluster.put(spec)

        def gets_a_result():
            while found := group.next(0.01):
                program, item = found
                if program is source:
                    item.send(b"x")
                elif item.payload == b"x":
                    return True
        harness.wait_for(gets_a_result, "a result")

        # Each of these has 20,000 turns in a second. Whatever the timing was, they get a good part of one thread.
        puts = [{"op": "put", "chain": {**spec, "id": f"fast-{number}", "period_us": 100}} for number in range(60)]
        results = cluster.call("POST", "/v1/changeovers?dry_run=true", {"changes": puts})["results"]
        refused = [one for one in results if "reason" in one]
        self.assertEqual({error["field"] for error in refused}, {"machine"}, refused[:1])
        machine = cluster.get("/v1/ledger")["agents"][0]["machine"]
        share = 20_000e-9 * machine["turn_ns"]
        self.assertLess((len(puts) - len(refused)) * share, 0.5)
        self.assertGreater((len(puts) - len(refused) + 1) * share, 0.1 * min(1, machine["cores"]))
