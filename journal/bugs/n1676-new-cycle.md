# N1676: a new `cycle_us` made `apply` say "superseded"

**Found by** an independent tester, which is a model. Its change was committed.

**Cause.** It compared specs as JSON, and a status names its period only if that is not the plant's cycle.

**Fix.** Periods are compared by value. What a put does to its chain is settled when it is answered, and a committed change is never called superseded.

**Test.** `test_n1676_*` in `tests/e2e/test_own_records.py` failed before the fix.
