# N2440: a chain that was changed twice within 0.1 s was said to lose three cycles

**Found by** `simulation --seed 270 --controllers 3 --mix`. No part fails in that run.

**Cause.** A move to another sink was committed before its source had heard of it, since news was held for 60 ms. The duty then stays with the former sink until the source says where it has switched.
But any further change passed the duty at once, as if the source had switched at the instant that it was told, and the source's word came 1 ms later and was ignored.
The new sink counted three cycles as lost, for which the source had still served the former one.

**Mend.** A change that is only being prepared has given the sources no order, so the duty goes on waiting for their word. The former grants' room lasts until a late switch too.

**What remains.** A further change that is armed, timed or interrupts before that word still passes the duty as told, since a later word may be about either change.

**Test.** `EarlyCommit.N2440AFurtherPutLeavesTheDutyWithTheSinkThatStillGetsTheFrames`.
