# N2147: a chain that could run nowhere kept a model's last copy

**Found by** an independent tester, which is a model, in the fix of [N2140](n2140-readmit-kills-a-model-for-ever.md). No release had it.

**It showed** beside a chain with `readmit` whose camera was off. Another chain's copy crashed once by chance, and that chain was revoked beside an idle copy.

**Cause.** Every chain that awaited readmission counted as needing the last copy.

**Fix.** It counts only if it was revoked for a node on which the program has died.

**Test.** `ButNotForOneThatWasRevokedForSomethingElse` in `tests/health/deaths_test.cpp`.
