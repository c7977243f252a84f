# N1861: `apply -f FILE --undo FILE` overwrote the user's chains

**Found by** an independent tester, which is a model, as a lead. `plan --save` did the same.

**Cause.** The guard knew only the files of a folder.

**Fix.** Both refuse to write over a file that they read, unless that is itself an undo file or a saved plan.

**Test.** `test_n1861_*` in `tests/e2e/test_undo_files.py` failed before the fix.
