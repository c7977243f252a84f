# N1751: an old copy of an agent's disk brought an old state

Mended. Found by an independent tester, which is a model.

**Symptom.** The disk of a sink's machine was copied at a planned stop. The machine later died, and was put back from that copy. The count went from 91 to 12, with no `state_reset`.

**Cause.** The copy had seen the chain's newest grant. Our first [claims](../state-rules.md) did not help either, since only a keeper that lacked the states made one.

**Fix.** A keeper makes a new claim after every break. If its saved states have the ledger's claim, it serves at once, and saves both claims until it has heard which one holds.

**Test.** `Keepers.N1751*`.

**Cost.** One log entry for each chain with state whenever its sink's agent starts. A copy still passes if no controller could record the claim before the machine died.
