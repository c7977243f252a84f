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
