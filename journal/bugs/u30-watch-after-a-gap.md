# U30: `watch` said that it had missed nothing after a restore

**Found by** reading, and shown by an independent tester, which is a model. Its last line stayed `running` for a chain that was gone.

**Cause.** After a 410 it listed the ledger, which has no line for a chain that is not there.

**Fix.** It remembers which of its chains were live, and asks for each that the list lacks. An unknown one is shown as `gone`. It no longer claims to have missed nothing.

**Test.** `test_u30_u40_*` in `tests/e2e/test_own_records.py` failed before the fix.
