# N1865: after a failed trial, the spec that ran was called refused

**Found by** an independent tester, which is a model, in the retest of [N1675](n1675-says-retired.md), whose fix caused it. A rollback script exited with 3.

**Cause.** A status also names a change that is `aborting`, and the command took that change's record for its own.

**Fix.** An unchanged chain is part of an open change only if its status differs from its committed one.

**Test.** `test_n1865_*` in `tests/e2e/test_own_records.py` failed before the fix.
