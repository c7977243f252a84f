# N1635: a new leader began a chain's wait again

**Found by** an independent tester, which is a model. A chain waited for an `unreachable` node, and the leader died after 1.45 s. It was revoked after 2.1 s.

**Cause.** After the final verdict, each leader waited at least 270 ms for a place in doubt, by its own clock.

**Fix.** Every controller notes the plant time of that verdict, and the 270 ms count from then. They begin afresh only when the two seconds are over, as they are after all controllers have been away.

A first fix went by the ledger's time, which stands still while nothing is logged, and the tester's script still showed the bug. The queue now adds the time that has passed on its host.

**Test.** `Repairs.ANewLeaderDoesNotBeginTheWaitForADoubtedPlaceAgain` failed before the fix.
