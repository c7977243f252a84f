# N1546: an aborted atomic changeover was answered with 200

**Found by.** An independent tester, which is a model.

**How it showed.** With `wait=running` the errors were only inside `results`.

**Cause.** The status code went by the admission alone.

**Fix.** It gets a 409 with the reason and the chain at fault, and still has its `results`.

**Test.** `test_the_metrics_count_a_failed_trial_and_what_is_undone_with_it` had demanded the 200, and now demands the 409.
