# N3061: `plan` counted too few late results behind a spec with `deliver_at_us`

**Found** while mending a test. `ShorterDeadlines` in `test_failed_trials.py` waits for results that are held back behind an old, slower spec's. Since frames also go early during a trial, the old spec's came long before their booking, and none was held back.
On a busy machine the test had passed through its excuse for stalls. It now gives the old spec a `deliver_at_us`, and its checks are as they were. With the excuse taken out, six runs of six had four held back, of at most four.

**Cause.** That showed that `most_late_results` went by the old grant's time on the way alone. An old spec that holds its results until 900 ms keeps 15 or 16 of a quick successor's waiting, and `plan` said 3 or 4.

**Fix.** It takes the later of that time and `deliver_at_us`. `test_the_count_allows_for_results_that_the_old_spec_holds` fails without it.

No second reader has seen the changed test.
