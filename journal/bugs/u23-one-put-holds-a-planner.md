# U23: one put could hold a planner for 2.3 s

**Found by** a developer, [reading the whole tree](../reading-through.md#left-as-it-is).

**How it showed.** A job of 100 periods with a standby, on nodes of 4,096 lanes and with 20,000 slots, took 0.7 to 2.3 s to plan.

**Cause.** Booking walked the whole run once for each period of the row, and counted as no effort.

**Fix.** That of [N22](n22-long-run.md), which has the same cause and came two days later. Nobody had taken U23 off the list.

**Measured** with `schedule`, on a busy machine. Jobs of 100 and of 4,000 periods of 125 us to 100 ms were put beside chains that make the rows 20,000 slots long, with a standby, fully protected, or attached.
The slowest of 16 plans took 15 ms.

**Test.** `SuppliedGrants.ALongRunIsBookedInOneStepForEachSlot`.
