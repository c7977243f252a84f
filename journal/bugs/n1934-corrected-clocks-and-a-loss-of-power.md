# N1934: wall clocks that were set right just before a loss of power made a timed change early

**Found by** an independent tester, which is a model.

**How it showed.** The controllers' wall clocks were an hour behind, and were corrected. A retire was set for half an hour later, and 2 s after that all processes were killed. At the restart the chain was retired at once.

**Cause.** Each controller saves by how much its wall clock leads plant time, but only with its counts, every 10 s or less often. With the old lead, the correction passed for an hour's outage.

**Fix.** A controller saves that at once when it changes by half a second or more in one step.

**Test.** `Controllers.N1934*`.

**Left.** Clocks that are set while the controllers are down, or in the moment of that write, still look like an outage ([N64](n64-plant-time-goes-back.md)).
