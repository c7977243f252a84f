# N2039, open: of two timed changes, one forgets a kept chain

**Found by** an independent tester, which is a model.

**How it showed.** A later change had a new spec for a chain that an earlier one kept as it was. That spec was tried early, and the earlier change said `committed` without putting the chain back. A kept retire is forgotten likewise if the later time was set first.

**Cause.** `change_that_keeps` passes over a chain that has any timed change, and `pass_on_kept_chains` orders retires by id.

No fix has been tried, and it has no marked test.
