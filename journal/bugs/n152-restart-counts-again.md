# N152: a restart counted revocations again

**Found by** an independent tester that is a model, on 0.3.0. `hollowmere_revoked_total` rose in a new process that had revoked nothing.

**Cause.** The counters of failures and repairs follow the log, and a restart applies its stored log again.

**Fix.** They leave out the entries that the controller had when it started. That holds for displacements, replacements, suspicions and false alarms too.

**Test.** `Restarts` in `tests/e2e/test_told_truly.py`.
