# N176: a standby shared a switch that had a way around

**Found by** an independent tester that is a model, while it tried the fix of [N27](bug-n27-standby-shares-a-cable.md). **Partly fixed.**

**How it showed.** A put added `standby` to a running chain. Both grants crossed one switch, the status lacked nothing, and the switch's death cost 7 cycles. The same spec under a new id got two
grants that were apart. So too after a put that widened `on`, and after the plant gained a cable.

**Cause.** A standby that is planned beside a present grant shares whatever it must share with that grant. Only a plan of both can take the first out of the way.

**Fix.** Such an edit keeps its grants only if they share no part with a way around. Otherwise it is a move.

**Tests.** `Edits.MoveAGrantThatIsInTheWayOfItsNewStandby`, `Edits.MoveAStandbyThatGainsAWayAroundWithAnotherNode`.

**Cost.** That edit needs room for a move.

**What is left.** After a change of the plant, the repair plans only the standby again, and the new one has no mark. It would have to plan both, and then not do so for ever where
the parts cannot all be avoided at once. That was not tried. `PlantChange.IsExpectedToFailToMoveAGrantThatIsInTheWayOfItsStandby` shows it.
