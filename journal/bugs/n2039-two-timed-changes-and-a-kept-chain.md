# N2039: of two timed changes, one forgets a kept chain

**Found by** an independent tester, which is a model.

**How it showed.** A later change had a new spec for a chain that an earlier one kept as it was. That spec was tried early, and the earlier change said `committed` without putting the chain back. A kept retire is forgotten likewise if the later time was set first.

**Cause.** `change_that_keeps` passes over a chain that has any timed change, and `pass_on_kept_chains` orders retires by id.

**Fix.** A change now [knows each kept spec](../kept-specs.md). A put that such a change could not take back, since the chain is in another timed one, is refused. A chain that an earlier timed change alters joins the later one at the earlier's instant.
Another tester, also a model, had shown that case in plain use: "back to A at 22:00" was forgotten once "B at 14:00" was set.

**Test.** The four `N2039…` in `tests/changes/outcomes_test.cpp`. One shows that a revoked chain may still be put again.

**Cost.** While two timed changes ask different things of a chain, it takes no put. Release 0.5.0 took it, and then did not keep the first change.
