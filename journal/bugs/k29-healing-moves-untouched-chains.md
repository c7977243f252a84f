# K29: healing moved chains that no failure had touched

**Found by** a check of the manual against the promises.

**How it showed.** On a full ring, healing moved 51 such chains in two minutes. Promise 6 says that they never give way.

**Cause.** They were asked to make way for a revoked chain or for lost protection, and the manual had been reworded to allow it.

**Fix.** Healing moves only chains that a failure has taken from their home. `--make-room` and `rebalance` still move any.

**Tests.** `Healing.AChainThatNoFailureTouchedNeverYields`. The tests in which a newcomer yielded now use a chain that a failure has moved.

**Cost and limits.** A chain whose room a newcomer has taken stays out, or unprotected, until there is other room.
With no newcomers, `bench/planner/wear.py --cells 4 --seeds 11 12 --loads protected mixed` ends 2 of 849 chains and 7 of 665 protections short. With 0.3.0 it is 1 and 8.
