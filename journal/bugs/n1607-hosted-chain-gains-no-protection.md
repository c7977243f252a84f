# N1607: a chain with a hosted device gained no protection from a new server

**Found by** an independent tester, which is a model.

**It showed** as a protected chain with no fallback and no `protection_missing`, which the first server's death then revoked.

**Cause.** The ledger asked for a way around a part without giving the chain's stretches, and the answer is then always no.

**Fix.** It gives those of the grant. So does the repair of a graph in a split plant, which had the same mistake.

**Test.** `tests/repair/hosted_protection_test.cpp`. The split plant has no test of its own.

**Cost.** Such chains share no answers, so a change of the plant takes longer with many of them. A chain that has missed an earlier change gets its marks at the next.
