# N1719: an abort left a revoked chain retired

**Found by.** An independent tester, which is a model.

**How it showed.** A changeover retired and put a revoked `readmit` chain, and was cancelled. The chain stayed retired.

**Cause.** The pair's retire is final, but did not count as an interruption for a chain that was revoked.

**Fix.** It does, so the change says that it has no way back.

**Test.** `Interruption.N1719…`. It was seen to fail without the fix.
