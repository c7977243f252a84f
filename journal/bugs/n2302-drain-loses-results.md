# N2302: a plain drain lost results, and exited with 0

**Found by** an independent tester, which is a model.

**How it showed.** In 11 of 24 drains of 100 chains on two cores, 3 to 66 results were `lost`. Neither host had given the camera its turn at the handover.

**Cause.** A source that hears of a new grant less than a period before its instant leaves out a cycle, so that its first turn is a whole one. That suits a new camera, whose predecessor goes on meanwhile.
In a drain the former host stops at the instant. So an agent that was 95 ms late lost a cycle, though that turn was still 0.3 s away.

**Fix.** It starts at the instant. [The hosts settle a late handover between them](../late-handovers.md), which mends four more ways of being late.

**Test.** `LateDrain.N2302*`.
