"""A protected chain with hosted devices says what a dead host costs it, and is counted apart if it computes there."""
import json

import harness
from harness import run, run_json


def plant(camera_hosts=("edge-1", "edge-2")):
    ends = [{"id": f"edge-{n}", "kind": "edge", "lanes": 2} for n in (1, 2, 3, 4)]
    ends += [{"id": "cam", "kind": "device", "host": list(camera_hosts)}, {"id": "plc", "kind": "device"}]
    return {"cycle_us": 50_000, "slot_us": 250,
            "nodes": [{"id": "sw", "kind": "switch", "passive": True, "buffer_bytes": 1_000_000}, *ends],
            "links": [{"id": f"to-{end['id']}", "a": "sw", "b": end["id"], "mbps": 1000} for end in ends]}


def chain(name, on, **fields):
    return {"id": name, "source": "cam", "sink": "plc", "bytes": 100_000, "deadline_us": 200_000,
            "stages": [{"wcet_us": 1_000, "out_bytes": 64, "on": on}], **fields}


CHAINS = [chain("on-host", ["edge-1", "edge-2"], protection="edge"),
          chain("apart", ["edge-3", "edge-4"], protection="edge"), chain("bare", ["edge-1", "edge-2"])]


class HostLoss(harness.TestCase):
    def schedule(self, layout, chains):
        self.files = self.write("plant.json", layout), self.folder / "ledger.json"
        run("schedule", self.files[0], self.write("chains.json", chains), "--ledger", self.files[1])
        return {status["id"]: status for status in json.loads(self.files[1].read_text())["chains"]}

    def test_a_stage_on_the_host_has_no_fallback_and_its_status_says_so(self):
        statuses = self.schedule(plant(), CHAINS)
        self.assertEqual(statuses["on-host"]["fallbacks"], [])
        loss = statuses["on-host"]["host_loss"]
        self.assertEqual((loss["hosts"], loss["runs_stage"]), (harness.edge_nodes(statuses["on-host"]), True))
        self.assertRegex(loss["message"], "hosts cam and runs a stage.*stops for about a second")
        self.assertFalse(statuses["apart"]["host_loss"]["runs_stage"])
        self.assertNotIn("host_loss", statuses["bare"])
        self.assertEqual(run_json("verify", *self.files)["protected_but_on_host"], 1)
        explained = run("explain", "on-host", "--plant", self.files[0], "--ledger", self.files[1])
        self.assertIn(loss["message"], explained.stdout)

    def test_a_thin_stream_computes_off_its_host_and_so_has_a_fallback(self):
        status = self.schedule(plant(), [CHAINS[0] | {"bytes": 10_000}])["on-host"]
        self.assertFalse(status["host_loss"]["runs_stage"])
        self.assertEqual([one["covers"]["nodes"] for one in status["fallbacks"]], [harness.edge_nodes(status)])

    def test_a_device_with_one_host_is_promised_no_repair(self):
        statuses = self.schedule(plant(["edge-1"]), [chain("twin", ["edge-3", "edge-4"], standby=True)])
        loss = statuses["twin"]["host_loss"]
        self.assertIn("cam has no other host", loss["message"])
        self.assertNotIn("second", loss["message"])

    def test_a_cluster_counts_such_a_chain_apart(self):
        cluster = self.start(plant(), controllers=1, traffic=0)
        for spec in CHAINS:
            cluster.put(spec, wait="running")
        view = cluster.get("/v1/cluster")
        self.assertEqual((view["protected_chains"], view["protected_but_on_host"]), (1, 1))
        self.assertIn("1 protected chain with a stage on a device's host", cluster.cli("status", expect=None).stdout)
        cluster.cli("retire", "on-host")
        self.assertEqual(cluster.get("/v1/cluster")["protected_but_on_host"], 0)
