"""Protected chains go on when a part falls silent, while every controller is stopped."""
import contextlib
import os
import signal
import time

import harness


@contextlib.contextmanager
def stopped(processes):
    for process in processes:
        os.kill(process["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        for process in processes:
            os.kill(process["pid"], signal.SIGCONT)


class SwitchOver(harness.TestCase):
    def lost_without(self, protection, part_of):
        """The cycles that a chain loses in 0.7 s without that part, and what its status says that it may lose."""
        cluster = self.cluster = self.start(agents=6, metered=True)
        cluster.put(harness.chain("c", deadline_us=200_000, protection=protection), wait="running")
        status = harness.wait_for(lambda: not (status := cluster.status("c")).get("protection_missing") and status)
        before = harness.wait_for(lambda: (row := cluster.delivery().get("c")) and row["on_time"] > 20 and row)
        with stopped(cluster.manifest["controllers"]):
            with stopped([cluster.agent(part_of(status["grants"][0]["hops"]))]):
                time.sleep(0.7)
            time.sleep(0.2)
        after = harness.wait_for(lambda: (row := cluster.delivery()["c"])["cycles"] > before["cycles"] + 150 and row)
        return after["cycles"] - after["on_time"], status["gap_us"] // 10_000

    def test_a_fallback_takes_over_from_an_edge_node(self):
        lost, stated = self.lost_without("edge", lambda hops: next(hop["node"] for hop in hops if "node" in hop))
        self.assertEqual(stated, 0)
        # Without the fallback it would be about 45. A test's host need not keep up.
        self.assertLess(lost, 10 + self.cluster.stalls.cycles_dropped())

    def test_a_second_copy_needs_no_switch(self):
        lost, _ = self.lost_without("full", lambda hops: hops[2]["from"])
        self.assertLessEqual(lost, self.cluster.stalls.cycles_dropped())
