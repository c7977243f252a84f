# N1680: `drain` and `apply` said "nothing was changed" after they had written

**Found by** an independent tester, which is a model. The quorum was lost while they waited.

**Cause.** The error of a later read was printed as the command's outcome.

**Fix.** The process notes each accepted change. From then on every error, of any command, says that this stands.

**Test.** `test_n1680_*` in `tests/e2e/test_own_records.py` failed before the fix.
