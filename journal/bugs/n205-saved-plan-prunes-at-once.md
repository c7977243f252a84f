# N205: a saved plan pruned before its successor's trial

**Found by** an independent tester that is a model. `plan --prune --save` and then `apply` retired a running chain for a successor that failed every frame. 0.3.0 has it too.

**Cause.** The plan had the prune as a plain retire, so `apply` saw nothing to hold back.

**Fix.** A saved plan with an attached chain marks those retires as `pruned`.

**Test.** `test_a_saved_plan_prunes_only_after_the_trial` in `tests/e2e/test_failed_trials.py`.

**Cost.** Only `apply` of 0.4.0 reads such a plan. One that 0.3.0 has saved retires at once, and the ledger takes that back if the trial fails.
