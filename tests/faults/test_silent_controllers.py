"""A witness gets its word through while a majority of controllers would answer it, whichever ones those are.

The silent minority is always the controller that the witness is trying, and the one that it would try next. So an
agent that waits for one after another never gets through, and no clock is needed to tell.
"""
from collections import deque
from itertools import cycle

from dialling import dialled, from_its_own, order_of_tries
from test_manual import ManualTest, job


class SilentControllers(ManualTest):
    CONTROLLERS = 5

    def tell(self, command, indexes):
        for index in indexes:
            self.cluster.controllers[index].command(command)

    def learn_order(self, agent):
        self.tell("cut agents", range(self.CONTROLLERS))
        order = order_of_tries(agent, self.CONTROLLERS)
        self.tell("restore", range(self.CONTROLLERS))
        self.until(lambda: self.expect(200, "GET", "/v1/cluster")["ready"])
        return order

    def test_the_only_witness_is_heard_though_the_silence_keeps_ahead_of_it(self):
        witness = self.cluster.agent_of("east")
        order = self.learn_order(witness)
        self.run_chain("pinned", job("busy"))
        self.await_frames("pinned")
        turns = cycle(from_its_own(self.cluster, "east", order))
        silent = deque([next(turns), next(turns)])

        def is_revoked():
            if dialled(witness) == [silent[1]]:
                self.tell("restore", [silent.popleft()])
                silent.append(next(turns))
                self.tell("cut agents", [silent[1]])
            return self.get("pinned")["state"] == "revoked"

        self.tell("cut agents", silent)
        try:
            with self.fault("silence", "busy"):
                self.until(is_revoked)
        finally:
            self.tell("restore", silent)
