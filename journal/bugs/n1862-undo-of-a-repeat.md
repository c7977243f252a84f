# N1862: an undo took back an open change that its `apply` had only repeated

**Found by** an independent tester, which is a model, in the retest of [N1671](n1671-undo-of-a-correction.md), whose fix caused it. Yesterday's trial was still open when today's folder was applied.

**Cause.** The undo had the committed spec of every chain in an open change, also of one that was `unchanged`.

**Fix.** It goes by the whole open change. If the `apply` alters any of its chains, all go back. Otherwise none does. Judging each chain alone would have undone half of a corrected swap.

**Test.** `test_n1862_*` in `tests/e2e/test_undo_files.py` failed before the fix.
