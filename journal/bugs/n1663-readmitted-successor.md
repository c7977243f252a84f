# N1663: a readmitted successor was taken for tried

**Found by** an independent tester, which is a model. The next `apply --prune` pruned, though all its programs were untested.

**Cause.** A revocation cleared the mark `successor`.

**Fix.** Only a retire clears it, or running with nothing untested.

**Test.** `test_n1663_*` in `tests/e2e/test_pruning.py` failed before the fix.
