"""Agents that have lost the controllers report their silent links through their neighbours."""
import json
import time
from pathlib import Path

import harness
from harness import wait_for
from test_agent import ask


class RelayedReports(harness.TestCase):
    def setUp(self):
        self.cluster = self.start(controllers=1, agents=6)
        self.cluster.call("POST", "/v1/maintenance", {"action": "cordon", "nodes": ["sw-2"]})
        self.cluster.put(harness.chain("c", on=["edge-1"]), wait="running")

    def tell(self, node, op, **fields):
        self.assertEqual(ask(self.cluster.agent(node), json.dumps({"op": op, **fields})), "ok")

    def condition(self, link):
        return self.cluster.get(f"/v1/links/{link}")["condition"]

    def silence_and_lose_its_witnesses(self, link, witnesses):
        self.tell(witnesses[0], "silence", links=[link])
        wait_for(lambda: self.condition(link) != "healthy", "the suspicion")
        for node in witnesses:
            self.tell(node, "cut")

    def check_that_it_fails_in_time(self, link, witnesses):
        began = time.monotonic()
        self.silence_and_lose_its_witnesses(link, witnesses)
        self.cluster.wait_state("c", "revoked")
        self.assertLess(time.monotonic() - began, 2)

    def test_a_node_that_runs_its_chain_is_not_failed_for_losing_the_controllers_and_another_link(self):
        for node in ("sw-1", "edge-1"):
            self.tell(node, "cut")
        self.tell("sw-2", "silence", links=["edge-1:sw-2"])
        time.sleep(2.5)
        self.assertEqual(self.cluster.status("c")["state"], "running")
        self.assertEqual(self.cluster.get("/v1/nodes/edge-1")["condition"], "unreachable")

    def test_nor_by_a_controller_that_has_restarted_since(self):
        time.sleep(1)  # for each agent to have given its key
        notes, heard = Path(self.cluster.controller(0)["data_dir"]) / "notes", time.time()
        wait_for(lambda: notes.exists() and notes.stat().st_mtime > heard + 1, "the keys to be saved")
        for node in ("sw-1", "edge-1"):
            self.tell(node, "cut")
        self.cluster.kill(self.cluster.controller(0))
        self.cluster.restart(self.cluster.controller(0))
        wait_for(lambda: self.cluster.get("/v1/nodes/edge-1")["condition"] == "unreachable", "the roll call's end")
        self.tell("sw-2", "silence", links=["edge-1:sw-2"])
        time.sleep(2.5)
        self.assertEqual(self.cluster.status("c")["state"], "running")
        self.assertEqual(self.cluster.get("/v1/nodes/edge-1")["condition"], "unreachable")

    def test_a_silent_link_fails_in_time_though_both_ends_have_lost_the_controllers(self):
        self.check_that_it_fails_in_time("edge-1:sw-1", ["sw-1", "edge-1"])

    def test_so_does_a_devices_cable(self):
        self.check_that_it_fails_in_time(f"{harness.chain('c')['sink']}:cell", ["cell"])

    def test_such_a_link_is_healthy_again_when_it_is_mended(self):
        self.silence_and_lose_its_witnesses("edge-1:sw-1", ["sw-1", "edge-1"])
        self.tell("sw-1", "restore", links=["edge-1:sw-1"])
        wait_for(lambda: self.condition("edge-1:sw-1") == "healthy", "the link to be cleared")
