import unittest

import harness


@unittest.skipIf(harness.SANITIZED, "such an agent cannot carry the frames that are measured")
class MeasureHost(harness.TestCase):
    def test_the_figure_keeps_an_agent_half_busy_in_its_dearer_direction(self):
        costs = harness.run_json("measure-host", "--seconds", 1)
        # No cipher does 100 GB/s on one core, so a lower cost would mean that the frames did not pass the agent.
        self.assertGreater(min(costs["byte_in_ns"], costs["byte_out_ns"]), 0.01)
        self.assertGreater(costs["message_us"], 0)
        self.assertAlmostEqual(costs["carry_mbps"], 4000 / max(costs["byte_in_ns"], costs["byte_out_ns"]), delta=100)
