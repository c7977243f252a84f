"""Scenes in which one part of ring.py's plant fails at a time, half of them while no controller works."""
import time
from contextlib import ExitStack
from functools import partial

import ring
from checker.faults import SETTLING_S
from endpoint import wait_for
from injector import RECOVERY_S, ControllerStage


class SingleFailureStage(ControllerStage):
    def scenes(self):
        faults = [self.lose_edge_node, self.lose_edge_node, self.lose_switch, self.lose_cable]
        return [*faults, *(partial(self.without_controllers, fault) for fault in faults)]

    def recover(self):
        super().recover()
        wait_for(lambda: (self.cluster.ask(0, "/v1/cluster").body or {}).get("ready"), RECOVERY_S)
        time.sleep(SETTLING_S + 0.5)

    def play(self, stop):
        self.recover()  # The clients fill the plant.
        super().play(stop)

    def without_controllers(self, fault):
        """Half the time they come back before the part does, and find its chains on their fallbacks."""
        with ExitStack() as away:
            how = self.rng.choice(["pause", "pause", "kill"])
            for index in self.everyone:
                away.enter_context(self.down(index, how))
            fault(meanwhile=away.close if self.rng.random() < 0.5 else None)

    def outlast(self, meanwhile):
        self.hold(2.2, 3)
        if meanwhile:
            meanwhile()
            self.hold(0, 2.5)

    def lose_one(self, node, meanwhile):
        with self.stopped(self.rng.choice(["kill", "pause"]), self.cluster.agent_of(node), nodes=[node]):
            self.outlast(meanwhile)

    def lose_edge_node(self, meanwhile=None):
        self.lose_one(self.rng.choice(ring.EDGES), meanwhile)

    def lose_switch(self, meanwhile=None):
        self.lose_one(self.rng.choice(ring.RING), meanwhile)

    def lose_cable(self, meanwhile=None):
        ends = self.rng.choice(ring.CABLES)
        links = [".".join(ends)]
        with self.told(ends[0], {"op": "silence", "links": links}, "silent link", links=links):
            self.outlast(meanwhile)


def single_stages(cluster, record, seed):
    return [SingleFailureStage(cluster, record, f"{seed}/single failures")]
