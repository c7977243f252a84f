"""Hosts that stand still delay a repair, and do not change its outcome."""
import os
import signal
import time

import harness
from harness import wait_for


class StarvedHosts(harness.TestCase):
    def test_a_node_that_dies_while_all_witnesses_stand_still_costs_only_its_own_chain(self):
        cluster = self.start(controllers=1, agents=6)
        for node in ("edge-1", "edge-2"):
            cluster.put(harness.chain(node, on=[node]), wait="running")
        others = [agent["pid"] for agent in cluster.manifest["agents"] if "edge-1" not in agent["nodes"]]
        try:
            for pid in others:
                os.kill(pid, signal.SIGSTOP)
            cluster.kill(cluster.agent("edge-1"))
            time.sleep(1.8)
        finally:
            for pid in others:
                os.kill(pid, signal.SIGCONT)
        cluster.wait_state("edge-1", "revoked")
        cluster.wait_state("edge-2", "running")

    def test_a_repair_that_needs_a_starved_follower_is_made_once_that_runs(self):
        cluster = self.start(agents=6)
        [node] = harness.edge_nodes(cluster.put(harness.chain("c"), wait="running"))
        leader = cluster.leader()
        stalled, starved = (cluster.controller(index)["pid"] for index in range(3) if index != leader)
        try:
            os.kill(stalled, signal.SIGSTOP)
            cluster.kill(cluster.agent(node))
            for _ in range(3):
                os.kill(starved, signal.SIGSTOP)
                time.sleep(0.7)
                os.kill(starved, signal.SIGCONT)
                time.sleep(0.001)

            def is_repaired():
                status = cluster.request("GET", "/v1/chains/c", controller=leader).body
                return status.get("state") == "running" and node not in harness.edge_nodes(status)
            wait_for(is_repaired, "the repair")
        finally:
            for pid in (stalled, starved):
                os.kill(pid, signal.SIGCONT)
