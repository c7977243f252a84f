"""A stall excuses only what one of that length, on that chain's path, can cause."""
from checker.faults import periods_in
from script import ScriptedTest, spec

A = spec("a", 1)


class Stalls(ScriptedTest):
    def setUp(self):
        super().setUp()
        self.script.put(A, 0)
        self.script.tell(A, "running", [0])

    def test_a_displacement(self):
        for of, node, seconds, excused in [("agent", "west", 0.034, True), ("agent", "west", 0.033, False),
                                           ("agent", "rack-a", 1, False), ("controller", "west", 1, False),
                                           ("program", "west", 1, False)]:
            self.setUp()
            self.script.stall(seconds, node, of, ago=-0.9)
            self.script.tell(A, "displaced", [0], reason="suspect", message="Why.")
            self.assert_breaks(*["healthy chains"] * (not excused))

    def test_a_displacement_long_after_the_stall(self):
        self.script.stall(0.1, "west")
        self.script.time += 3
        self.script.tell(A, "displaced", [0], reason="suspect", message="Why.")
        self.assert_breaks("healthy chains")

    def test_a_revocation(self):
        for seconds, excused in [(0.9, True), (0.5, False)]:
            self.setUp()
            self.script.stall(seconds, "west", ago=-0.9)
            self.script.tell(A, "revoked", [], reason="failed", message="Why.")
            self.assert_breaks(*["healthy chains"] * (not excused))

    def test_a_late_repair(self):
        for of, node, seconds, excused in [("controller", None, 0.35, True), ("controller", None, 0.25, False),
                                           ("agent", "east", 0.35, True), ("agent", "rack-a", 0.35, False)]:
            self.setUp()
            self.script.fault("kill", 5, nodes=["west"])
            self.script.time += 1.4
            self.script.stall(seconds, node, of)
            self.script.tell(A, "revoked", [], reason="failed", message="Why.")
            self.assert_breaks(*["two seconds"] * (not excused))

    def test_lost_cycles(self):
        for node, seconds, excused in [("east", 0.18, True), ("east", 0.17, False), ("rack-a", 0.25, False)]:
            self.setUp()
            self.script.delivery(50, 0, 0)
            self.script.stall(seconds, node)
            self.script.delivery(150, 0, 1)
            self.assert_breaks(*["healthy chains", "on time"] * (not excused))

    def test_the_share_of_a_steady_chain_that_is_on_time(self):
        for late, lost, excused in [(0, 20, True), (2, 20, False)]:
            self.setUp()
            self.script.entries[0]["steady"] = ["a"]
            self.script.stall(0.4, "east")
            self.script.delivery(1000, late, lost)
            self.assertEqual("steady_chains_lose_no_cycle" not in self.broken_rules(), excused)

    def test_stalls_add_up_unless_they_overlap_or_are_short(self):
        stalls = [{"at": at, "seconds": seconds} for at, seconds in [(1, 0.25), (1.02, 0.25), (2, 0.25), (3, 0.1)]]
        self.assertEqual(periods_in(stalls, 0.2, 0.1), 6)
