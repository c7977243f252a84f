# N2761: chains left degraded ways in a loop

**Found by** a tenth of [the hosted campus on separate machines](../where-the-time-goes.md#the-hosted-campus-on-separate-machines), with no fault. Its 1,467 chains had 16,486 revisions in the 30 s from the start of its load, and one of them had 444.

**Cause.** The network was a millisecond or more slower than the plant declared. A way is measured by the real frames on it, so each new way was degraded 30 to 100 ms after a chain had moved there.
All escapes share a budget of 50 a second, which the highest priorities used up for ever. A lower one that a move could have helped stayed where it was.

**Fix.** Each chain also has a budget of its own (`repair/escape_budget.h`). After six moves it waits 1, 4, 16, 64 and then 256 s, and ten minutes without a move clear that. Six leave room for [a lossy trunk that has not been named](n1623-lossy-trunk.md).

**Test.** `EscapeBudgetTest.AChainThatKeepsMovingWaitsLongerEachTimeAndHoldsUpNoOther`.

**Cost.** A chain that has moved often stays on a degraded way for up to 256 s. A silent way is repaired as quickly as before.
