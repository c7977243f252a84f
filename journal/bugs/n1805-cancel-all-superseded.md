# N1805: `cancel --all` exited with 0 over a superseded change

**Found by** an independent tester of the fixes, which is a model. Its cut-off camera still switched.

**Cause.** The fix of N1666 left out changes that a correction had ended.

**Fix.** It waits for those too.

**Test.** `test_n1805_*` in `tests/e2e/test_changes.py` failed before the fix.
