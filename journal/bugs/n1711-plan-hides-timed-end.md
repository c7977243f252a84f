# N1711: `plan --at` hid the end of a timed change

**Found by** an independent tester, which is a model. It said "unchanged" where `apply` ended that change.

**Cause.** The dry run gives the present status for a put that needs no grants.

**Fix.** The chain is listed as one to `cancel`, as in [N1677](n1677-timed-correction.md).

**Test.** `test_n1677_n1711_*` in `tests/e2e/test_own_records.py` failed before the fix.
