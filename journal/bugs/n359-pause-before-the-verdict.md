# N359 (open): a later pause still costs a timed change its priority

**Found by** an independent tester that is a model, in the retest of [N337](n326-n329-n337-timed-change-and-room.md)'s fix.

**Cause.** A timed change takes a repair back only at the final verdict. If the controllers stand still between that repair and the verdict, the two seconds of both are over by then.

**Tried, and dropped.** Each of two changes made the marked test pass.

- The timed change takes the repair back as soon as its path is `down`. In a test where that alarm was false and the other chain's failure real, that chain was revoked for nothing.
- Both windows last ten seconds. The tests of repair that I ran and 300 seeds passed. But a chain that runs again could then be revoked up to ten seconds after its failure, with no pause at all, against the promise of two.

A fix has to count only the time in which controllers work, and the ledger does not record that.

**Test.** `LostReservation.AndWhenTheyStandStillBeforeTheVerdict` in `repair_test` is expected to fail.

**Ended in 0.5.0.** [A timed change now evicts nobody](../one-change.md), so the right that this was about is withdrawn. It says what hinders it, and needs attention. The test is `LostReservation.EvictsNoRunningChainAndSaysWhatHindersIt`.
