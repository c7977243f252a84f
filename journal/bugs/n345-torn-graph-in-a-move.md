# N345: a graph whose next model was loading lost its PLC to priority 0

**Found by** an independent tester that is a model. 0.3.0 does not have it.

**Cause.** One node died under both of the graph's specs. The move's dead path came before the sink that the running spec had lost, and a move is not planned for a mere suspicion. So priority 0 was repaired first.

**Fix.** The lost sink comes first until the verdict on the move is final.

**Tests.** `TornInAMove` in `repair_test`.

**Cost.** If that sink finds no way, the move is placed again at the final verdict, 0.63 s later than before.

**The rest,** by reading, was that the move still came first if the first verdict was the final one. That no longer shows, since a version without frames now gets only free room. `AlsoIfTheFirstVerdictIsTheFinalOne` passed when it was written.
