import json
import signal
import subprocess
import time
import unittest

import harness


@unittest.skipIf(harness.SANITIZED, "such an agent cannot carry the frames that are measured")
class MeasureHost(harness.TestCase):
    def test_the_figure_keeps_an_agent_half_busy_in_its_dearer_direction_though_the_machine_stalls(self):
        argv = [harness.BINARY, "measure-host", "--seconds", "1", "-o", "json"]
        with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, encoding="utf-8") as command:
            self.assertIn("Timing small frames\n", command.stderr)
            # The command holds the sources, so each second loses a quarter of the frames (N1420).
            for _ in range(2):
                time.sleep(0.75)
                command.send_signal(signal.SIGSTOP)
                time.sleep(0.25)
                command.send_signal(signal.SIGCONT)
            answer, remarks = command.communicate(timeout=3 * harness.PATIENCE_S)
        self.assertEqual(command.returncode, 0, remarks)
        costs = json.loads(answer)
        # No cipher does 100 GB/s on one core, so a lower cost would mean that the frames did not pass the agent.
        self.assertGreater(min(costs["byte_in_ns"], costs["byte_out_ns"]), 0.01)
        self.assertGreater(costs["message_us"], 0)
        self.assertAlmostEqual(costs["carry_mbps"], 4000 / max(costs["byte_in_ns"], costs["byte_out_ns"]), delta=100)
