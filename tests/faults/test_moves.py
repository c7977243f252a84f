"""A move gives each period its frame, so a chain that is moved counts as many cycles as one that is left alone."""
from test_manual import ManualTest, job

ROUNDS = 10
# The two chains' phases differ, so a report can fall between their cycles: once at the start, and once at the end.
REPORTING_SLACK = 2


class Moves(ManualTest):
    def test_a_change_of_phase_leaves_no_period_out_of_the_count(self):
        self.run_chain("still", job("safe-1", release_us=0))
        self.run_chain("moved", job("safe-2", release_us=1000))
        [before] = self.cycles_ahead_of("moved", "still")
        for release_us in [1125, 1000, 9000, 1000] * ROUNDS:
            self.run_chain("moved", job("safe-2", release_us=release_us))
        self.assertAlmostEqual(*self.cycles_ahead_of("moved", "still"), before, delta=REPORTING_SLACK)
        self.assert_lost_nothing("moved")
