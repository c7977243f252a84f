# N1866: an undo interrupted a successor though another node was free

**Found by** an independent tester, which is a model, in the retest of [N1669](n1669-undo-of-a-swap.md), whose fix caused it. The undo then had no way back.

**Cause.** With `interrupt`, the planner takes a put's suggested grants before it looks elsewhere. N1669's fix had assumed that it interrupts only where it has to.

**Fix.** The chains that a saved file brings back are first sent without `interrupt`.

**Test.** `test_n1866_*` in `tests/e2e/test_undo_files.py` failed before the fix.
