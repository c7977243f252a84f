# N1977: a kept draft made an undo take back an earlier run

**Found by** an independent tester, which is a model. The fix of N1671 had caused it.

**How it showed.** A run that only repeated a spec on trial took over the draft of the run before. Its undo retired a chain that the earlier run had added.

**Cause.** Naming such a chain counted as correcting it.

**Fix.** The run must give it another spec, and succeed in that. [An undo holds what was done](../undo-holds-what-was-done.md) has the rule.

**Test.** `test_n1977_*` in `tests/e2e/test_undo_files.py` failed before the fix.
