# N195: a chain with every cycle on time was revoked at its timed switch

**Found by** an independent tester that is a model, in the retest of [N36](n36-stranded-move.md), whose fix had caused it.

**How it showed.** The camera's agent lost the controllers while a timed change loaded. The source switched by itself and lost no cycle, but could not say so. The chain was revoked.

**Cause.** N36's fix made the wait for an agent final wherever cycles were due. That took "no report has come" for "it does not run". A unit test even demanded the revocation.

**Fix.** A chain on which no part has failed waits for its agent, as in 0.3.0, and takes another place if there is one. N36 itself needed no such rule. Two neighbours are mended too: the fallback
of such a grant stays with it, where it used to be dropped and loaded again, and an alarm that has passed does not make the wait final.

**Tests.** `WaitingMove.ATimedChangeWhoseCameraIsOutOfTouchKeepsItsGrantAndItsFallback`, `ATimedChangeThatIsStrandedIsRevokedOnlyOnceItsPathHasFailed` and `AnAlarmThatIsOverDoesNotGetAStrandedChainRevoked`.
They replace `ATimedChangeThatIsStrandedAtItsInstantIsRevoked`, which asserted the bug.

**Cost.** Such a chain says `displaced` until the agent is back, whether its frames flow or not. If the agent never had the grant, the lost cycles are counted until then.
So does a new chain with no other place. `Repairs.K28…` in `repair_test` shows that, and is expected to fail.
