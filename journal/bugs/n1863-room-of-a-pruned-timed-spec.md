# N1863: a prune was refused the room of the pruned chain's timed spec

**Found by** an independent tester, which is a model, in the retest of [N1664](n1664-simulated-successor.md), whose fix caused it. `plan` said that it fitted. An atomic prune of a chain in an open change was refused likewise.

**Cause.** The change now stayed open for its simulated successor, and a retire frees a timed spec, or leaves an open change, only when it is final.

**Fix.** After such a refusal the command sends it again without the mark, and it is committed at once.

**Test.** `test_n1863_*` in `tests/e2e/test_pruning.py` failed before the fix.

**Cost.** In these two cases only the command can bring the old chain back if the successor never runs, so it does that.
