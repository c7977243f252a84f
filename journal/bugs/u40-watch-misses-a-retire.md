# U40: `watch ID` did not tell of a retire after a 410

**Found by** reading. Its last line stayed `running`.

**Cause.** The ledger does not list a chain that is retired and has drained.

**Fix.** That of [U30](u30-watch-after-a-gap.md).

**Test.** `test_u30_u40_*` in `tests/e2e/test_own_records.py` failed before the fix.
