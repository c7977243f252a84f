# N353: the metrics counted a put that failed its trial as accepted

**Found by** a developer that is a model, while writing the first test of the series `no_result` and `undone` of `decisions_total`. Both stayed at 0.

**Cause.** Only a reply's own refusal was counted. A request that waits for its trial is admitted first, and gets its refusal in its results.

**Fix.** Those count too, once for each request: as `undone` if any of its chains was, and otherwise as `no_result`. A request that does not wait is still `accepted`, as it was told.

**Tests.** `test_failed_trials.test_the_metrics_count_a_failed_trial_and_what_is_undone_with_it`. `test_rolling_upgrade` checks `not_upgraded`.
