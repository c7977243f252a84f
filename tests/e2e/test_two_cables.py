"""Devices with a cable to each of two switches. They live in the agent of the first."""
import json

import harness
from harness import run, run_json, wait_for
from test_agent import ask

ENDS = {"edge-1": "edge", "edge-2": "edge", "cam-1": "device", "plc-1": "device"}


def plant(without=None):
    pairs = [("sw-1", "sw-2")] + [(end, switch) for switch in ("sw-1", "sw-2") for end in ENDS]
    nodes = [{"id": name, "kind": "switch"} for name in ("sw-1", "sw-2")]
    nodes += [{"id": name, "kind": kind, **({"lanes": 1} if kind == "edge" else {})} for name, kind in ENDS.items()]
    return {"name": "ladder", "cycle_us": 10_000, "slot_us": 125, "nodes": nodes,
            "links": [{"id": f"{a}:{b}", "a": a, "b": b, "mbps": 1000} for a, b in pairs if f"{a}:{b}" != without]}


class TwoCables(harness.TestCase):
    def test_a_protected_chain_is_exposed_to_the_first_switch(self):
        layout, ledger = self.write("plant.json", plant()), self.folder / "ledger.json"
        run("schedule", layout, self.write("chain.json", harness.chain("c", protection="full")), "--ledger", ledger)
        [status] = json.loads(ledger.read_text())["chains"]
        self.assertEqual(sorted(status["exposed"]["nodes"]), ["cam-1", "plc-1", "sw-1"])
        self.assertFalse(status.get("protection_missing"))
        for switch, stops in [("sw-1", True), ("sw-2", False)]:
            [row] = run_json("simulate", layout, ledger, "--fail", switch, "--cycles", 200)["chains"]
            self.assertEqual(row["longest_gap_cycles"] > 90, stops)

    def test_the_first_switch_is_not_called_drained(self):
        cluster = self.start(plant(), controllers=1)
        cluster.put(harness.chain("c"), wait="running")
        self.assertIn("would be stuck", cluster.cli("drain", "sw-1", "--dry-run", expect=None).stdout)
        cluster.cli("drain", "sw-1", "--no-wait")
        wait_for(lambda: "sw-1" not in json.dumps(cluster.status("c")["grants"]), "the chain to leave sw-1")
        progress = cluster.get("/v1/maintenance")
        self.assertEqual(progress["parts"][0]["chains"], ["c"])
        self.assertIn("lives in the agent of sw-1", progress["stuck"][0]["message"])
        cluster.cli("drain", "sw-1", expect=3)
        refused = cluster.cli("apply", "-f", self.write("new.json", harness.chain("new")), expect=None)
        self.assertIn("lives in the agent of sw-1, which is drained", refused.stdout + refused.stderr)
        cluster.put(harness.chain("c", priority=7), wait="running")

    def test_capacity_counts_no_chain_on_a_drained_first_switch(self):
        cluster = self.start(plant(), controllers=1)
        cluster.cli("drain", "sw-1")
        answer = cluster.call("POST", "/v1/what-if/capacity", {"chains": [harness.chain("c")], "limit": 2})
        self.assertEqual(answer["copies"], 0)
        self.assertIn("lives in the agent of sw-1", answer["refused"]["message"])

    def test_a_drained_link_stays_so_with_another_end(self):
        layout = plant()
        cluster = self.start(layout, controllers=1)
        cluster.cli("drain", "edge-1:sw-2")
        next(link for link in layout["links"] if link["id"] == "edge-1:sw-2")["b"] = "sw-1"
        cluster.call("PUT", "/v1/plant", layout)
        self.assertEqual([part["link"] for part in cluster.get("/v1/maintenance")["parts"]], ["edge-1:sw-2"])

    def test_no_device_goes_to_an_agent_that_has_just_been_cut_off(self):
        cluster = self.start(plant(), controllers=1, agents=4)
        cluster.put(harness.chain("c", deadline_us=200_000), wait="running")
        cluster.cli("drain", "plc-1:sw-1")
        ask(cluster.agent("sw-2"), '{"op": "cut"}')
        change = self.write("next.json", plant(without="plc-1:sw-1"))
        refused = cluster.cli("plant", "-f", change, "--interrupt", expect=None)
        self.assertIn("plc-1 would go to the agent of sw-2, which is not heard", refused.stdout + refused.stderr)
        ask(cluster.agent("sw-2"), '{"op": "restore"}')
        wait_for(lambda: cluster.cli("plant", "-f", change, "--interrupt", expect=None).returncode == 0, "the change")
        cluster.wait_state("c", "running")

    def test_a_sink_that_changes_agents_is_not_counted_again(self):
        cluster = self.start(plant(), controllers=1, agents=4)
        cluster.put(harness.chain("c", deadline_us=200_000), wait="running")
        wait_for(lambda: cluster.delivery().get("c", {}).get("cycles", 0) > 200, "two seconds of cycles")
        cluster.cli("drain", "plc-1:sw-1")
        before = cluster.delivery()["c"]
        refused = cluster.request("PUT", "/v1/plant", plant(without="plc-1:sw-1")).body
        self.assertIn("which can cost cycles; allow that with interrupt", refused["message"])
        cluster.call("PUT", "/v1/plant?interrupt=true", plant(without="plc-1:sw-1"))
        wait_for(lambda: cluster.delivery()["c"]["on_time"] > before["on_time"] + 150, "the new agent's counts")
        self.assertLess(cluster.delivery()["c"]["longest_gap_cycles"], before["cycles"])
