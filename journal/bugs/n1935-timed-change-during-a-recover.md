# N1935: a timed change that came due before `recover` had its cycles counted twice

**Found by** an independent tester, which is a model.

**How it showed.** The sources switched while the controllers were down, and the cluster returned by `recover`. A chain then had 132 cycles where 95 had passed.

**Cause.** Until the ledger tells a sink of a switch, it counts the new spec's frames under the old one's duty. A restored ledger may make a change that had been cancelled, so its end of a duty does not take back periods that were served.
The new spec's frames passed for those, and its own duty then counted them again.

**Fix.** Only a version's own frames show that it went on.

**Test.** `RestoredCounts.N1935*`.
