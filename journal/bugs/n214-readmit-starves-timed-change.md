# N214: a revoked chain with `readmit` got no new path for its timed change

**Found by** an independent tester that is a model.

**How it showed.** One node had a chain's pinned spec and the reserved path of its timed put, and died. The timed put held nothing from then on, beside an idle node, and a newcomer could take that.

**Cause.** Only a `running` chain was planned for two needs in turn. A revoked one asked only to come back, and an idle or moving one only for what its present spec lacked.

**Fix.** A chain in any state is planned for both, and a timed change that loses its path wakes a chain that was parked. That also lets the spec behind a waiting move get its protection
and its sinks back while the timed change has no place, which was left of N184 and N189.

**Tests.** `TimedTest.AChainThatCannotComeBackStillGetsAPlaceForItsTimedChange` and `WaitingMove.ItsChainsTimedChangeAndProtectionDoNotWaitForEachOther`.
