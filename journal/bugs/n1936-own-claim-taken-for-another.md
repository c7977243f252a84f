# N1936: a keeper took its own claim for another's, and lost a result

**Found by** the simulation, in CI's seeds. It was a regression from the second fix of [N1878](n1878-ended-state-returns.md).

**How it showed.** A spec without state replaced one with state. Just after the commit, the sink heard `lost` for one good result.

**Cause.** The keeper had asked for a claim that records the ending. The commit dropped a witness, which is a break, so it asked for a second claim and forgot the first. The ledger took the first, and the keeper held an inquest.

**Fix.** A keeper asks for no second claim while its first can still be taken, and knows the last one that it has asked for.

**Test.** `Keepers.N1936*`.
