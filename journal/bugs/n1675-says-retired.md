# N1675: `apply` said "retired" of a chain that ran

**Found by** an independent tester, which is a model. A colleague had replaced its change.

**Cause.** A change that was no longer open counted as committed.

**Fix.** The command reads the record of each atomic change that it has followed. If that is aborted, so is each of its chains.

**Test.** `test_n1675_*` in `tests/e2e/test_own_records.py` failed before the fix.
