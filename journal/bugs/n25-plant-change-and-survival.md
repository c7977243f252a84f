# N25: a plant change broke `survival_us`

**Found by** an independent tester (a model).

**How it showed.** Links got a fixed delay in place of as much jitter. Every deadline still held, but a failure was noticed later, and the status went on saying `gap_us: 0`.

**Cause.** The change did not check the gap, and the ledger did not settle the chains on altered parts again.

**Fix.** A change after which a survival time is no longer kept gets `breaks_grants`. From feature version 3 on, protected chains on altered parts, or at a device that gets another agent, state their new gap.

**Test.** `PlantChange.KeepsASurvivalTimeAndStatesTheNewGap`.

**Cost.** None.
