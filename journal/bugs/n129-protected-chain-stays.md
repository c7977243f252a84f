# N129: a protected chain stayed on a degraded link

**Found by** an independent tester that is a model, on 0.3.0. With two edge nodes, a protected chain lost 98% of its frames for good on a link that
an unprotected one left in a second.

**Cause.** The way off a degraded link was planned only with the chain's whole protection, which needs two good nodes. Its fallback carried
nothing, since only a silence starts one, and was never promoted.

**Fix.** The chain takes the first of three ways: a new place with its protection, a new place alone, and its own fallback as its grant. The last is the
promotion that follows a failure on a full plant. It changes what the ledger decides, so it waits for feature version 3.

**Tests.** `tests/repair/escape_test.cpp`.

**Cost.** The chain says `protection_missing` until there is room again. A promotion can take other chains' fallbacks, as after a failure.
