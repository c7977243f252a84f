# N1932: a retired chain could be put again with both copies of its state on one machine

**Found by** an independent tester, which is a model.

**How it showed.** A tracker was pinned to a server. Its chain was retired, that server became the PLC's host, and the same spec was admitted again. Under a new id it was refused.

**Cause.** The exception for [chains that 0.5.0 has admitted](n1331-both-copies-on-one-machine.md) went by the list of witnesses, which only says that the stage has once run there.

**Fix.** The exception holds only for a chain that has run so since it was last retired ([N1933](n1933-undo-of-a-pinned-state.md)). Any other put gets the copy.

**Test.** `PowerLossOfAHost.N1331LeavesAChainThatRunsThereItsChanges`.
