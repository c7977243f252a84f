"""Scenes in which one controller after another falls silent, around a fault in the plant that few can witness.

Only a minority is silent at any moment, and the next falls silent only when the last is back. So a majority works
throughout, though never the same one for long, and each repair is due in two seconds.
"""
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from functools import partial

import arena
from checker.record import now
from endpoint import wait_for
from injector import RECOVERY_S, ControllerStage

# A node that may fail, and a neighbour that will miss it. Only the spares have a second one.
WITNESSES = {"busy": "east", "west": "east", **dict.fromkeys(arena.SPARES[:2], arena.RACKS[0])}
# Longer than a prober pauses, so that the record too shows that a controller is back.
PROBE_S = 0.15
LEAD_S = 0.3
FAULT_S = 3.5


class SilenceStage(ControllerStage):
    def scenes(self):
        return [partial(self.lose_node, node) for node in WITNESSES]

    def recover(self):
        super().recover()
        wait_for(lambda: self.cluster.ask(0, "/v1/cluster").body.get("ready"), RECOVERY_S)
        self.hold(1, 1.5)  # The clients put chains on the node again.

    def next_to_silence(self, witness, silent):
        """Mostly the witness's own controller, so that the silence chases it, and else any."""
        others = [index for index in self.everyone if index not in silent]
        own = self.cluster.controller_of(witness, asked=others[0])
        return own if own in others and self.rng.random() < 0.75 else self.rng.choice(others)

    def silence(self, index, how):
        """It lasts until the result is closed."""
        fault = ExitStack()
        fault.enter_context(self.down(index, how) if how == "pause" else self.cut("partial cut", [index], [how]))
        return fault

    def await_return(self, index):
        if not wait_for(lambda: self.cluster.ask(index, "/v1/chains/never").code == 404, RECOVERY_S, pause=0.01):
            raise RuntimeError(f"controller {index} was not back in {RECOVERY_S} s")
        time.sleep(PROBE_S)

    def silence_in_turn(self, witness, step_s, since, until):
        time.sleep(max(0, since - now()))
        silent, due = deque(), since
        try:
            while True:
                if len(silent) == self.minority:
                    due += step_s
                    time.sleep(max(0, min(due, until) - now()))
                    if now() >= until:
                        break
                    oldest, fault = silent.popleft()
                    fault.close()
                    self.await_return(oldest)
                index = self.next_to_silence(witness, dict(silent))
                silent.append((index, self.silence(index, self.rng.choice(["pause", "cut agents"]))))
        finally:
            for _, fault in silent:
                fault.close()

    def lose_node(self, node):
        """The silences begin between just before the fault and just before its verdict."""
        how, step_s = self.rng.choice(["kill", "pause"]), self.rng.uniform(0.3, 0.7)
        delay_s = self.rng.uniform(0, LEAD_S + 0.85)
        with ThreadPoolExecutor(1) as thread:
            silences = thread.submit(self.silence_in_turn, WITNESSES[node], step_s, now() + delay_s,
                                     now() + LEAD_S + FAULT_S)
            time.sleep(LEAD_S)
            with self.stopped(how, self.cluster.agent_of(node), nodes=[node]):
                wait([silences])
        silences.result()


def silent_stages(cluster, record, seed):
    return [SilenceStage(cluster, record, f"{seed}/silences")]
