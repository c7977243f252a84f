# N1606: a request took the cable that a displaced chain needed

**Found by** an independent tester, which is a model.

**It showed** as a revocation of priority 9, after priority 0 had been admitted on the spare server's cable.

**Cause.** An edge node's link was never scarce. Also, the free room of a link was read from its slots, and segments book none. So every passive link looked empty, trunks too.

**Fix.** The link of an edge node that a waiting chain may use is weighed like a trunk, and also against the sum of the waiting chains. A passive link's free room is its free rate.

**Wrong guess.** I first mended only the first cause. The unit tests passed, and the tester's script still showed the bug.

**Test.** `tests/ledger/scarcity_test.cpp`, and `PassiveCable.IsScarceOnceAnotherChainsRateIsBookedOnIt` in `tests/repair/bad_ways_test.cpp`.

**Cost.** More requests wait for up to a second during a failure. Scarcity is still an estimate, and weighs neither a switch's memory nor `carry_mbps`.
