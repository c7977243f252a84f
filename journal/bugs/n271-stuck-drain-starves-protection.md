# N271: while its drain was stuck, a chain never got its protection back

**Found by** an independent tester that is a model, also in 0.3.0.

**How it showed.** The drain of a protected chain's node was stuck, and its spare rebooted. The chain stayed unprotected beside the idle spare, and its node's death cost 205 cycles.

**Cause.** A spec had one need at a time, and leaving the drained part came first.

**Fix.** When no way off the part is found, the same round plans the standby or the fallbacks that it lacks.

**Test.** `WaitingMove.AChainWhoseDrainIsStuckGetsItsSpareBack`.
