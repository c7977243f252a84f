# N2102: an early try of a timed spec pruned the rest of its changeover

**Found by** an independent tester, which is a model.

**How it showed.** A timed changeover moved one chain and added another. A folder with the first one's timed spec was applied with `--prune`. That retired the waiting chain, so only half of the changeover was made.

**Cause.** The command took a put of the timed spec for the end of that chain's timed change. It has not been since [N1524](n1524-rehearsal-left-timed-change.md).

**Fix.** Only a retire counts.

**Test.** `test_n2102_*` in `tests/e2e/test_pruning.py` failed without the fix.

**A changed test.** `test_an_undo_sets_the_timed_changes_again_that_were_ended` relied on this bug to end a waiting chain. Its file now retires that chain by name, and its checks are the same.
