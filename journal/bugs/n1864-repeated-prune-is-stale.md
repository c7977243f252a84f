# N1864: a repeated or corrected `apply --atomic --prune` was refused as stale

**Found by** a new test, which corrected a swap at once.

**Cause.** The command read the pruned chain while it was `retiring`, and expected its spec. By the decision the open change had switched, so the status said `retired`, and the chain counted as gone.

**Fix.** For a retire's `if_spec`, a chain is not gone while it is in an open change.

**Test.** `N1864*` in `tests/changes/conditions_test.cpp`. `test_n1671_and_a_corrected_swap_is_undone_whole` in `tests/e2e/test_undo_files.py` failed before the fix.
