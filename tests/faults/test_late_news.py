"""A sink that hears late what became of a chain must still count what reached it, and what did not."""
import signal
import time
from contextlib import ExitStack
from datetime import datetime

from clients import Ballast
from test_faults import SANITIZED
from test_interrupted_moves import OUTAGE_S, REPORTING_SLACK, STARTUP_S, CountingTest, steady

CYCLES_IN_A_SECOND = 100


def changed_at(status):
    return datetime.fromisoformat(status["changed"]["at"])


class LateNews(CountingTest):
    def settled_counts(self, kind):
        self.until(lambda: len(self.get(self.names[kind])["grants"]) <= 1)
        self.await_frames(self.names["still"], 100)
        return self.counts(self.names[kind])

    def await_revoked(self, kind):
        self.until(lambda: self.get(self.names[kind])["state"] == "revoked")

    def restart_from_snapshots(self):
        def taken():
            return [self.expect(200, "GET", "/v1/cluster", to=to)["counters"]["snapshots_taken"] for to in range(3)]

        before = taken()
        for _ in range(2000):
            if all(now != then for now, then in zip(taken(), before)):
                break
            self.send(*Ballast.call())
        else:
            self.fail("the ballast has not filled the log")
        time.sleep(1)  # They are being written.
        with self.controllers_down():
            pass

    def test_a_move_starts_and_is_retired_while_the_sink_is_cut_off(self):
        name = self.names["in-phase"]
        self.move()
        time.sleep(STARTUP_S / 4)
        with self.cut_off("east"):
            self.until(lambda: self.get(name)["state"] == "running")
            time.sleep(OUTAGE_S)
            self.expect(200, "DELETE", f"/v1/chains/{name}")
            self.until(lambda: not self.get(name)["grants"])
        self.assertGreater(self.settled_counts("in-phase")["on_time"], OUTAGE_S * CYCLES_IN_A_SECOND)

    def test_a_chain_is_revoked_while_its_sink_is_cut_off_and_the_controllers_restart_from_snapshots(self):
        self.run_chain(self.names["in-phase"], steady("spare-1"))
        self.await_frames(self.names["in-phase"])
        with self.cut_off("east"), self.fault("silence", "spare-1"):
            self.await_revoked("in-phase")
            self.restart_from_snapshots()
        self.assertGreater(self.settled_counts("in-phase")["missed"]["lost"], CYCLES_IN_A_SECOND / 2)

    def test_the_old_sink_is_cut_off_until_the_controllers_have_restarted_from_snapshots(self):
        with self.counted_once(), ExitStack() as later:
            with self.no_quorum(just_before=self.move()):
                time.sleep(OUTAGE_S)
                later.enter_context(self.cut_off("east"))
            self.restart_from_snapshots()

    def test_the_new_path_dies_while_both_grants_run(self):
        """The move is taken back, or revoked if it had run. Whether its cycles are good or lost, they were due."""
        def has_ended():
            status = self.get(self.names["in-phase"])
            return status["state"] == ("running" if "failed_change" in status else "revoked")

        before, first = self.settled_counts("in-phase"), self.get(self.names["in-phase"])
        agent = self.cluster.agent_of("spare-3")
        try:
            with self.no_quorum(just_before=self.move("spare-3")):
                time.sleep(0.5)
                agent.send(signal.SIGSTOP)
                time.sleep(OUTAGE_S)
            self.until(has_ended)
        finally:
            agent.send(signal.SIGCONT)
        after, last = self.settled_counts("in-phase"), self.get(self.names["in-phase"])
        due_s = STARTUP_S + OUTAGE_S
        if "failed_change" not in last:
            story = [status for status in self.events(first["revision"], last["revision"])
                     if status["id"] == last["id"] and status["spec"] != first["spec"]]
            self.assertIn("running", [status["state"] for status in story])
            # A leader that is slow to give up can log the revocation long before that is committed.
            due_s = (changed_at(last) - changed_at(story[0])).total_seconds() - REPORTING_SLACK / CYCLES_IN_A_SECOND
        elif not SANITIZED:
            self.assertLessEqual(after["missed"]["lost"] - before["missed"]["lost"], self.stalls.cycles_dropped())
        self.assertGreater(after["cycles"] - before["cycles"], due_s * CYCLES_IN_A_SECOND, last)
