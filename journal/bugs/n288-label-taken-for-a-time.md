# N288: `schedule` took a chain file for a scenario

**Found by** an independent tester that is a model.

**How it showed.** A YAML chain with the label `heartbeat_ms` was refused as "not a list".

**Cause.** The whole text was searched for `at_ms:`, also in labels and comments.

**Fix.** A file is a scenario if one of its own items has that field.

**Test.** `test_schedule.test_only_an_events_own_time_makes_a_scenario`.
