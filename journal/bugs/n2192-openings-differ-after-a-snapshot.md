# N2192: a ledger from a snapshot counted one opening less

**Found by** the simulation, in one of 600 fresh seeds, after the last fix of 0.6.0. A later change of timing brought it into two of the first 1,000.

**How it showed.** The ledger that is loaded again from snapshots differed from the first in one byte: `Tables::openings` was one less.

**Cause.** A graph that has lost a sink has a stake in scarce room for the two seconds of that failure. If no verdict came in that time, as when all controllers were away, nothing ended the stake until the next command touched the chain.
A ledger that was loaded meanwhile worked its stakes out afresh, and had none to end.

**Effect.** Such a stale stake could hold up requests for that room until the verdict.

**A wrong guess.** The README said that a controller could stop for it, since the counter is part of the fingerprint. But the fingerprint is taken of the committed ledger, which decides nothing and takes the counter from each entry (`Ledger::replay`).
An independent tester, which is a model, saw no difference in 476 comparisons on real processes. Only the simulation's record lets two ledgers decide side by side.

**Fix.** That stake lapses with its two seconds, as that of a starting repair does (`end_of_stake` in `ledger/contention.cpp`).

**Test.** `GraphTest.N2192*` in `tests/repair/graph_test.cpp`.
