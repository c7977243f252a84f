# U38: an undo file was written into a linked subfolder

**Found by** an independent tester, which is a model. The next `apply --prune` read it, and brought the pruned chain back.

**Cause.** The guard compared resolved paths, and the reader follows links.

**Fix.** Both walk the folder with one function.

**Test.** `test_u38_*` in `tests/e2e/test_round_trips.py` failed before the fix.
