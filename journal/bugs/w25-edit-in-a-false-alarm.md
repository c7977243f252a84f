# W25: an edit that was planned in a false alarm moved a healthy chain

**Found by** the checker of histories, whose rule was then dropped. A review listed that as a weakened promise.

**Cause.** A displaced chain has no grants to keep, so its put is planned as a move. The ledger took that plan after the alarm was over.

**Fix.** A put notes that its planner saw the chain displaced. If the chain has working grants by the time of the decision, it is planned again.

**Test.** `WayBack.W25…`. It was seen to fail without the fix.
