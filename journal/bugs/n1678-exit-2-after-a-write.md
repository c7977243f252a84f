# N1678: `apply` exited with 2 after its change was committed

**Found by** an independent tester, which is a model. The chain had been drained onto a new cable.

**Cause.** The gap was estimated from the last status, with the plant as it was at the start.

**Fix.** It is estimated when the put is answered, and an estimate that fails is left out. No command exits with 2 once a change of its own has been accepted.

**Test.** `test_n1678_*` in `tests/e2e/test_own_records.py` failed before the fix.
