# N1677: a timed correction was made, but called refused

**Found by** an independent tester, which is a model. It asked for what ran, and so ended the changeover.

**Cause.** Its own change had no chain left and was aborted, which the command took for a refusal.

**Fix.** Such chains are `cancelled`, which is a success. The record is read only for the chains that were in the change.

**Test.** `test_n1677_*` in `tests/e2e/test_own_records.py` failed before the fix.
