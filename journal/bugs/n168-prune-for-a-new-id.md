# N168: `--prune` retired a running chain for a broken successor with a new id

**Found by** an independent tester that is a model, in the retest of [N108](n108-failed-trial-prunes.md). It took `--atomic` or `--no-wait`.

**Cause.** Only a put that replaced a live chain counted as a trial there.

**Fix.** A prune waits for every new attached spec to run, whatever its id and the options.

**Test.** `test_nothing_is_pruned_for_a_successor_with_a_new_id_that_gives_no_result` in `tests/e2e/test_failed_trials.py`.

**Cost.** With something to prune, `--no-wait` waits for a new chain's programs, up to `--timeout`.
