# N2192: a ledger from a snapshot counts one opening less

**Open.** The simulation found it in one of 600 fresh seeds, after the last fix of 0.6.0. No fix was tried, and we do not know whether a fix of this release caused it.

**How it showed.** With `--seed 220000362 --controllers 3 --mix`, the ledger that is loaded again from snapshots differs from the first at revision 100.
Their encodings differ in one byte: `Tables::openings` is 33 in it and 34 in the other. Every chain, grant and revision is the same.

**Cause, by reading.** That counter goes up when `Contention::update` or `Contention::lapse` says that a stake has ended. `Contention` lives only in memory, and a load builds it anew from the chains. So the two can disagree on whether there was a stake to end. Which stake it was is not traced.

**Effect, by reading.** The counter only wakes chains that wait for room, and each of the leader's effects sets it again. We first wrote that a controller which differs would stop, since the counter is part of the fingerprint. That was wrong.
The fingerprint is taken of the committed ledger, which decides nothing and takes the counter from each entry (`Ledger::replay`). Only the simulation's record lets two ledgers decide side by side.
An independent tester, which is a model, saw no difference in 476 comparisons on real processes, with 33 snapshots loaded. What is left is that a new leader may count an opening that the old one would not have, or the reverse.

**Test.** `simulation.open_n2192` expects the seed to fail. It did in 24 runs of 24.
