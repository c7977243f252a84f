# N154: tomorrow's fallback got a running chain revoked

**Found by** an independent tester that is a model, on 0.3.0.

**How it showed.** A timed change had lost its node, and kept a fallback on the spare. A running chain said that it was protected by the same spare.
When its node died it ran there for 0.9 s, and was then revoked while the spare stood idle.

**Cause.** A fallback whose grant is silent counted as carrying, though the grant of a timed change has no frames.

**Fix.** From feature version 3 on, a fallback that frames depend on comes before one that none depend on, whatever their priorities. One for which
the reserve was kept still comes first of all, so a single failure never costs a timed change its fallback.

**Test.** `SharedSpare.ATimedChangeThatHasLostItsNodeDoesNotKeepItFromAChainThatRuns`.

**Cost.** After the second failure the timed change has no way left, and its status says that it is not ready.
