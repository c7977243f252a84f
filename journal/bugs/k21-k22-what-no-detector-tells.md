# K21 and K22: a dead plant or a cut-off one, a death or a stall

**Found by** the simulation and by runs on separate machines. **Neither can be fixed.**

**K21.** Take two runs that are the same until one instant. In the first, a region loses power. In the second, its cables to the rest and to the controllers
are cut, and its chains run on. Everything outside the region receives the same messages in both, so it decides the same. Revoking is wrong in the second, and
keeping the grant is wrong in the first. The contract picks by size, and `unheard` says that nobody knows.
`Verdicts.WhenMostOfThePlantFallsSilentOnlyWitnessedNodesFail`, `Verdicts.ANodeThatDiesJustBeforeTheWholePlantIsUnheardLikeTheRest` and `simulation --regions` test that.

**K22.** Until it ends, a stall sends what a death sends: nothing. So any wait that is short enough to repair a death in tens of milliseconds also acts on
a longer stall. What can hold is that acting on it revokes nothing and leaves the chain its grant.
`Failure.AfterAFalseAlarmTheChainHasItsOwnGrantAgain` and `Failure.AFalseAlarmNeitherRevokesNorRestartsAGrantThatIsStartingUp` test that.
