# N176: a standby shared a switch that had a way around

**Found by** an independent tester that is a model, while it tried the fix of [N27](n27-standby-shares-a-cable.md).

**How it showed.** A put added `standby` to a running chain. Both grants crossed one switch, the status lacked nothing, and the switch's death cost 7 cycles. The same spec under a new id got two
grants that were apart. So too after a put that widened `on`, and after the plant gained a cable.

**Cause.** A standby that is planned beside a present grant shares whatever it must share with that grant. Only a plan of both can take the first out of the way.

**Fix.** Such an edit keeps its grants only if they share no part with a way around. Otherwise it is a move.

**Tests.** `Edits.MoveAGrantThatIsInTheWayOfItsNewStandby`, `Edits.MoveAStandbyThatGainsAWayAroundWithAnotherNode`.

**Cost.** That edit needs room for a move.

**After a change of the plant** the repair planned only the standby again, on the same path, and the new one had no mark. It now plans both if the standby alone would be too close,
and moves the chain only to a pair that is apart, so it cannot go on for ever. While that is refused, or its way is closed, the old standby keeps its mark ([N236](n236-false-standby-missing.md)).
The tests are `PlantChange.MovesAGrantThatIsInTheWayOfItsStandby` and `PlantChange.SaysThatAStandbyIsMissingUntilTheWayAroundCanBeTaken`.

**What failed.** With that alone the unit test passed and the real cluster did not: healing took the chain back to its former place. A pair that is apart no longer goes home to one that is not.

**A way around that is full or closed** was taken for one that no pair can use, as on a ring, so a new pair shared the switch with no mark. The planner now asks an empty plant.
If that has a pair that is apart, a plan of both that is not is refused, for a put and for every move. A standby that a repair puts beside its twin is better than none, and a saved list must fit as it was.
So those two are taken with the mark, say `standby_missing`, and move apart when they can.
The tests are `Planning.RefusesAStandbyThatWouldShareASwitchWhoseWayAroundIsClosed`, `Planning.SaysThatAStandbyIsMissingAfterARepairThatLeavesTheFirstGrantInItsWay` and
`SuppliedGrants.OfANewChainThatShareASwitchSaySoUntilTheyCanMoveApart`.

**Cost.** Such a put is refused where it was admitted. A pair that shares a part with a way around, as every pair on a ring does, is planned twice. A grant has a new field for the mark.
