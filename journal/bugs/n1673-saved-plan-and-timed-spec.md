# N1673: a saved plan or an undo overwrote a colleague's timed spec

**Found by** an independent tester, which is a model. It exited with 0.

**Cause.** Its conditions knew only the present spec.

**Fix.** A saved change that would end or replace a timed one is stale unless its `if_next` names that. The ledger then checks that the chain is unchanged since the command read it.

**Test.** `test_n1673_*` in `tests/e2e/test_undo_files.py` failed before the fix.

**Cost.** Files of 0.5.0 have no `if_next`, so they are stale if they would end any timed change.
