# N1660: a prune went on though its successor had been retired or edited

**Found by** an independent tester, which is a model. The line had no chain, and the command said that the new one ran.

**Cause.** When a running chain changed under it, the command erased `untested` from its own copy of the status, and so found nothing untried.

**Fix.** The command notes that the chain has been changed again, prunes nothing, and shows its present state. The ledger checks the same by [the rule](../conditional-prunes.md).

**Test.** `test_n1660_*` in `tests/e2e/test_pruning.py` failed before the fix. `tests/changes/conditions_test.cpp` has the ledger's part.

**Guessed wrongly.** The first tests passed without the fix, since they changed the chain before the command had seen it run.
