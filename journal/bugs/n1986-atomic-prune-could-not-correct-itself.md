# N1986: an atomic prune could not correct its own open change

**Found by** an independent tester, which is a model. Release 0.5.0 has it too.

**Cause.** The command took the chain on trial for an earlier run's successor, and split the prune off. The rest then named only a part of the open change.

**Fix.** A pruned chain of a change that the puts correct goes with them. A chain that gets another spec need not have passed with the one on trial.

**Test.** `test_n1986_*` in `tests/e2e/test_pruning.py` failed before the fix.
