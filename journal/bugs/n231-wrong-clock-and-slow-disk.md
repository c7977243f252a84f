# N231: one wrong wall clock and one slow disk set plant time back

**Found by** an independent tester that is a model, while it tried the fix of [N64](n64-plant-time-goes-back.md).

**How it showed.** After a loss of power plant time went on from the log, though two controllers' clocks were right. Once a changeover was made half an hour early.

**Cause.** Controllers waited 10 s for a second reading, but only 300 ms for a third, also when the two disagreed.

**Fix.** They wait that long for two that agree.

**Test.** `WallClocks.TwoThatDisagreeWaitForASlowThird`.

**Cost.** With one controller down and another's clock wrong, a start of everything takes 10 s longer.
