# N1860: a second `cancel TIME` exited with 2

**Found by** reading. It said that nothing was set, while the camera had yet to confirm the first cancel.

**Cause.** Only `--all` looked for changes that were still `aborting` ([N1666](n1666-second-cancel.md)).

**Fix.** Every form without `--id` waits for those. With a time it also tells of a cancel that is complete.

**Test.** `test_n1860_*` in `tests/e2e/test_own_records.py` failed before the fix.
