"""Commands that take several decisions, and can end between them."""
import signal

import harness
import lines
from harness import wait_for
from known import demand, expected_failure
from lines import PRUNE, simulated


def filling(name, **fields):
    return harness.chain(name, 6000, ["edge-1"], deadline_us=1_000_000, **fields)


class Undo(lines.Commands):
    def layout(self):
        return harness.plant(edges=3, lanes=1)

    @expected_failure("N227")
    def test_an_undo_with_a_timed_spec_is_made_whole_or_not_at_all(self):
        self.apply(simulated("slow", ["edge-2"], 4_000_000))
        self.apply(filling("tomorrow", labels={"line": "4"}), "--at", "+12h")
        self.apply([filling("today", labels={"line": "4"}), simulated("slow", ["edge-3"])], *PRUNE, "--undo", self.back)
        wait_for(lambda: len(self.status("slow")["grants"]) == 1, "the old grant to drain")
        command = self.begin("apply", "-f", self.back)
        self.await_state("today", "retired")
        command.send_signal(signal.SIGSTOP)
        wait_for(lambda: not self.status("today")["grants"], "its room to be free")
        self.cluster.request("PUT", "/v1/chains/thief", filling("thief"))
        command.send_signal(signal.SIGCONT)
        self.outcome(command)
        states = self.states("today", "tomorrow")
        demand(states != ["retired"] * 2, "neither the undo nor the changeover before it stands")


class Prune(lines.Commands):
    def layout(self):
        return harness.plant(lanes=1)

    @expected_failure("N1664")
    def test_a_chain_whose_timed_room_was_taken_comes_back_with_no_command_waiting(self):
        def spec(name, node, startup_us=0):
            stage = {"wcet_us": 6000, "out_bytes": 16, "on": [node], "startup_us": startup_us}
            return {**simulated(name), "stages": [stage]}
        self.apply(spec("old", "edge-1"))
        self.apply(spec("old", "edge-2"), "--at", "+1h")
        self.apply(spec("new", "edge-2", 50_000_000), *PRUNE, "--timeout", "1s", expect=5)
        self.cluster.silence("edge-2")
        wait_for(lambda: self.states("new") in (["revoked"], ["retired"]), "the successor to fail")
        demand(self.states("old") != ["retired"], "the line has no chain")
