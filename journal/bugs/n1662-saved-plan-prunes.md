# N1662: a saved plan or a timed prune retired a chain for an untried successor

**Found by** an independent tester, which is a model. An earlier run had added the successor on a stopped line.

**Cause.** That successor was unchanged, and so outside the change. A saved plan had lost its `pruned` marks, and a timed prune never looked.

**Fix.** A saved plan keeps the marks, and so waits like `--atomic`. A change that prunes by itself has such successors as conditions, by [the rule](../conditional-prunes.md).

**Test.** `test_n1662_*` in `tests/e2e/test_pruning.py` failed before the fix.

**Cost.** `--at` with `--prune` is refused while an earlier successor is untried. So is an atomic changeover whose puts need the pruned room.
