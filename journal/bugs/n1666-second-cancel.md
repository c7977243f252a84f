# N1666: a second `cancel --all` exited with 0 before the camera had confirmed

**Found by** an independent tester, which is a model. The camera then switched to the cancelled spec.

**Cause.** The first cancel takes the change off the list that `--all` goes by.

**Fix.** `--all` also waits for every timed change that is still `aborting`.

**Test.** `test_n1666_*` in `tests/e2e/test_changes.py` failed before the fix.
