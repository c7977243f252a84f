# N1668: a second run halved the undo file

**Found by** an independent tester, which is a model. After the undo both the old and the new chain ran.

**Cause.** A retire that an open change had already counted as new, while its add counted as unchanged. And a run that timed out removed its draft, though its prune was still to come.

**Fix.** Such a retire is `unchanged`, also to `plan`. The draft stays while a prune or a refused put is left, and its entries go before those of the later run.

**Test.** `test_n1668_*` in `tests/e2e/test_undo_files.py` failed before the fix.

**A corrected refusal** halved it too, since corrected files were another changeover. The draft now lists the refused puts. A run that gives one of them another spec, and leaves the earlier run's chains as they are, takes over its undo.
A job in which one chain simply stays refused does not, or its undo would lead back for months. `AfterARefusal` has a test for each, and the first failed before.
