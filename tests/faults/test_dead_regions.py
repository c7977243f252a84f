"""What becomes of switches, regions and most of the plant when their processes are really stopped."""
import signal
import time
from contextlib import contextmanager

import arena
from test_http_api import chain
from test_manual import ManualTest, job

LONGER_THAN_ANY_VERDICT_S = 2


class DeadRegions(ManualTest):
    @contextmanager
    def stopped(self, *nodes):
        agents = [self.cluster.agent_of(node) for node in nodes]
        for agent in agents:
            agent.send(signal.SIGSTOP)
        try:
            yield
        finally:
            for agent in agents:
                agent.send(signal.SIGCONT)

    def conditions(self):
        """At one revision, for the parts that are not healthy."""
        parts = self.expect(200, "GET", "/v1/cluster")["parts"]
        return {part.get("node") or part["link"]: part["condition"] for part in parts}

    def test_a_dead_switch_takes_no_grant_from_when_its_link_is_suspect(self):
        between_its_devices = chain(source="cam-0", sink="cam-1")
        self.run_chain("local", between_its_devices)
        time.sleep(LONGER_THAN_ANY_VERDICT_S)  # a leader that has only just heard the last agent blames nobody yet
        with self.stopped("west"):
            first = self.until(lambda: "backbone" in (seen := self.conditions()) and seen)
            self.assertEqual((first.get("west"), first.get("cam-0")), (first["backbone"],) * 2)
            self.assertEqual(self.put("new", between_its_devices, code=409)["reason"], "path_unhealthy")
            self.until(lambda: self.get("local")["state"] == "revoked")

    def test_regions_that_die_one_after_another_fail_though_they_add_up_to_most_of_the_plant(self):
        with self.stopped(*arena.SPARES):
            self.until(lambda: {self.conditions().get(node) for node in arena.SPARES} == {"failed"})
            time.sleep(0.6)
            with self.stopped("west", *arena.RACKS, *arena.SAFE):
                self.until(lambda: {self.conditions().get(node) for node in ["cam-0", *arena.RACKS]} == {"failed"})

    def test_when_most_of_the_plant_dies_at_once_a_chain_with_no_witness_keeps_its_grant_and_says_so(self):
        unwitnessed = self.run_chain("unwitnessed", job("safe-1"))
        self.run_chain("witnessed", job("spare-1"))
        with self.stopped("west", "east", "busy", *arena.SAFE, *arena.RACKS, "spare-1"):
            self.until(lambda: self.get("unwitnessed").get("unheard"))
            self.until(lambda: self.get("witnessed")["state"] == "revoked")
            time.sleep(LONGER_THAN_ANY_VERDICT_S)
            self.assertEqual(self.get("unwitnessed")["grants"], unwitnessed["grants"])
        self.until(lambda: not self.get("unwitnessed").get("unheard"))
