# N185: a put threw away the repair of the spec that had the frames

**Found by** an independent tester that is a model, in the retest of [N34](n34-old-spec-not-repaired.md). 0.3.0 has it too.

**How it showed.** A repair was loading when a put came whose spec had to wait. The load began again. After a second put the chain said `admitted`, and lost every cycle for good.

**Cause.** A put took away all grants that had not started. It also forgot the earlier spec, which could be told again only from a grant that ran.

**Fix.** A put hands the earlier spec on, with the failure that has displaced it. While no grant of that spec delivers, those that are starting stay.

**Test.** `WaitingMove.NoPutEndsTheRepairThatTheFramesWaitFor`.

**Cost.** A put can no longer take the room of such a repair, unless it has `interrupt`. The rule waits for feature version 3.
