"""A dead sink's counts outlive the controllers' restart, and damage to the file that keeps them stops nobody."""
import random
import signal
from pathlib import Path

from injector import damage
from test_manual import ManualTest, job


class Notes(ManualTest):
    def test_the_counts_of_a_dead_sink_outlive_a_restart_of_all(self):
        self.run_chain("orphan", job("safe-1") | {"sink": "cam-0"})
        self.await_frames("orphan", 100)
        sink = self.cluster.agent_of("west")
        sink.end()
        try:
            self.until(lambda: self.get("orphan")["state"] == "revoked")
            before = self.counts("orphan")["on_time"]
            with self.controllers_down(signal.SIGTERM):
                pass
            self.assertGreaterEqual(self.counts("orphan")["on_time"], max(before, 100))
        finally:
            sink.start()

    def test_damaged_notes_at_every_controller_cost_no_grant(self):
        status, rng = self.run_chain("kept", job("safe-1")), random.Random(1)
        for _ in range(4):
            self.await_frames("kept")
            with self.controllers_down(signal.SIGTERM):
                for controller in self.cluster.controllers:
                    damage(Path(controller.entry["data_dir"]) / "notes", rng)
            self.assertEqual(self.get("kept")["spec"], status["spec"])
        self.assert_lost_nothing("kept")
