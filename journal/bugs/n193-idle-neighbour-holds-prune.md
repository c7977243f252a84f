# N193: a chain whose camera was off held back every prune on its PLC

**Found by** an independent tester that is a model, in a retest of N178, whose first fix caused it. `apply --prune` said "kept" and exited 5 at every run.

**Cause.** Any end that an idle chain shared with a pruned one made it a possible successor, and many chains share a PLC.

**Fix.** The ledger remembers which chains were put as successors, see [N178](n178-second-apply-prunes.md). An idle chain without that mark counts only if it has both the source and the sink of a pruned one.

**Test.** `test_an_unchanged_chain_that_lacks_its_camera_holds_no_prune_back` in `tests/e2e/test_failed_trials.py`.
