# N178: the same `apply --prune`, run again, retired the chain that it had kept

**Found by** an independent tester that is a model, in a retest of N108. A successor with a new id gave no result. The first run kept the old chain, and the second retired it.

**Cause.** An earlier fix took every unchanged chain that was not running for a bystander, so that one camera that is off would not hold back every prune.

**A first fix** took a chain for a bystander only if it lacked a program and shared no end with a pruned chain. That missed a successor with other ends, and caused
[N193](n193-idle-neighbour-holds-prune.md). No file says which chain succeeds which, so no rule about ends can be right.

**Fix.** The run that is going to prune marks the attached specs that it puts. The ledger keeps the mark until the chain runs, and the status shows it as `successor`.
A later run waits for every marked chain, for one that has its programs and does not run, and for one with the source and the sink of a pruned chain.

**Tests.** `test_nothing_is_pruned_for_a_successor_with_a_new_id_that_gives_no_result` and `..._with_other_ends_that_lacks_its_programs` in `tests/e2e/test_failed_trials.py` run each command twice.

**Cost.** A put in a changeover and a status have a new field, from feature version 3. A marked chain that never runs holds back the prunes of its files until it is retired.
