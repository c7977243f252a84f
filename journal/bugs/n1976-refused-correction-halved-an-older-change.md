# N1976: an undo took back half of a change that its run had not touched

**Found by** an independent tester, which is a model. The fixes of N1671 and N1862 had caused it.

**How it showed.** A run repeated one chain of an open change, and was refused another spec for the second. Its undo took the first back.

**Cause.** Whether a run corrects a change was settled before anything was sent.

**Fix.** A correction with no effect is none. [An undo holds what was done](../undo-holds-what-was-done.md) has the rule.

**Test.** `test_n1976_*` in `tests/e2e/test_undo_files.py` failed before the fix.
