# N178: the same `apply --prune`, run again, retired the chain that it had kept

**Found by** an independent tester that is a model, in a retest of N108. A successor with a new id gave no result. The first run kept the old chain, and the second retired it.

**Cause.** An earlier fix took every unchanged chain that was not running for a bystander, so that one camera that is off would not hold back every prune.

**Fix.** An attached chain is a bystander only if it lacks a source's or a sink's program, and shares no end with an attached chain that is to be pruned.

**Test.** `test_nothing_is_pruned_for_a_successor_with_a_new_id_that_gives_no_result` in `tests/e2e/test_failed_trials.py` runs each command twice.

**What is left.** No file says which chain succeeds which. A successor that lacks its programs, and has other ends or replaces a simulated chain, holds back only the first run's prune.
