# N1979: the undo of a move interrupted though another node was free

**Found by** an independent tester, which is a model. Release 0.5.0 has it too.

**Cause.** The fix of N1866 first tried without `interrupt` only for chains that return. A move kept it, and the planner takes the suggested old grants first.

**Fix.** Every saved change is first sent without it.

**Test.** `test_n1979_*` in `tests/e2e/test_undo_files.py` failed before the fix.

**Cost.** An undo that does need to interrupt leaves one refusal in the history first.
