# N188: an untried grant's skip hid the sound grant's result

An independent tester that is a model found it. A drain tried a node whose copy of the model skipped every frame. Whenever that skip came first, the PLC heard `nothing` in place of the old node's result.

**Cause.** A sink was told the first copy that was alive, and a skip is.

**Fix.** A stage's skip waits if its grant has never given a result, and another that has is still answering. A result then takes its place. The other grant may have just
stopped, so the wait ends halfway between that grant's usual time and the deadline. A camera's skip never waits.

**Tests.** `Skips.OneOnAGrantThatIsOnlyTriedHidesNoResult` in `agent_test`. `OneThatWaitsForAGrantThatHasDiedIsToldInTime` and `AQuietModelMovesWithNoMiss` guard the wait.

**Cost.** Until a new grant or a standby has given its first result, its skips reach the sink no sooner than the other grant's.
