"""A witness gets its word through while a majority of controllers would answer it, whichever ones those are."""
from collections import deque

from test_manual import ManualTest, job


class SilentControllers(ManualTest):
    CONTROLLERS = 5

    def tell(self, command, indexes):
        for index in indexes:
            self.cluster.controllers[index].command(command)

    def test_the_only_witness_is_heard_though_each_controller_that_it_turns_to_falls_silent(self):
        self.run_chain("pinned", job("busy"))
        self.await_frames("pinned")
        silent = deque()

        def is_revoked():
            own = self.cluster.controller_of("east")
            if own is not None and own not in silent:
                if len(silent) == 2:
                    self.tell("restore", [silent.popleft()])
                silent.append(own)
                self.tell("cut agents", [own])
            return self.get("pinned")["state"] == "revoked"

        try:
            is_revoked()
            with self.fault("silence", "busy"):
                self.until(is_revoked)
        finally:
            self.tell("restore", silent)

    def test_a_leader_that_hears_no_agent_judges_by_what_the_others_hear(self):
        healthy = self.run_chain("healthy", job("safe-1"))
        self.run_chain("pinned", job("spare-1"))
        leader = self.until(lambda: [index for index in [self.cluster.leader()] if index is not None])
        self.tell("cut agents", leader)
        try:
            with self.fault("silence", "spare-1"):
                self.assertEqual(self.await_clear_of("pinned", "spare-1")["state"], "revoked")
                self.run_chain("new", job("safe-2"))
        finally:
            self.tell("restore", leader)
        self.assertEqual(self.get("healthy")["grants"], healthy["grants"])
