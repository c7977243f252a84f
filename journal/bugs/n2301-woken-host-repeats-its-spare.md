# N2301: a frozen host woke and repeated its spare's cycles

**Found by** an independent tester, which is a model.

**How it showed.** An only host froze and got a spare. When it woke, it told the PLC `lost` for up to 22 cycles that had had results, in 9 of 36 swaps.

**Cause.** After a stall it waited 0.4 s for a controller, and then went on. The controller took 0.3 to 0.4 s to reject it.

**Fix.** A stall ends [its lease](../device-lease.md), and only a controller's answer gives a host a new one.

**Tests.** `SpareHost.N2301*`.
