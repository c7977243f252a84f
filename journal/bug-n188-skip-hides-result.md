# N188: an untried grant's skip hides the sound grant's result (open)

An independent tester that is a model found it. A drain tries a node whose copy of the model skips every frame. Whenever that skip comes first, the PLC hears `nothing` in place of the old node's result.

**Cause.** A sink is told the first copy that is alive, and a skip is.

**Not fixed.** A skip would have to wait for the chain's other grants, as bad news does. That makes every skip of a chain with a standby later, and was not tried.

**Test.** `OpenFrames.ASkipOnAGrantThatIsOnlyTriedHidesNoResult` in `agent_test`, expected to fail.
