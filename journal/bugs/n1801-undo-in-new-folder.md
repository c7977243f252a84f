# N1801: an undo file in a new subfolder passed the guard

**Found by** an independent tester of the fixes, which is a model. The next `apply` read it as a spec.

**Cause.** The fix of U38 compared the file's folder with the folders that exist.

**Fix.** It asks whether the file lies anywhere below one of them.

**Test.** `test_u38_*` in `tests/e2e/test_round_trips.py` has that case, and failed before the fix.
