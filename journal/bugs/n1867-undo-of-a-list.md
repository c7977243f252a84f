# N1867: the undo of a list with timed changes was stale at once

**Found by** an independent tester, which is a model, in the retest of [N1673](n1673-saved-plan-and-timed-spec.md), whose fix caused it. Nobody had changed anything.

**Cause.** Its `if_next` had the timed change from before the `apply`, and not the one that the `apply` set.

**Fix.** It has the latter.

**Test.** `test_n1867_*` in `tests/e2e/test_undo_files.py` failed before the fix.
