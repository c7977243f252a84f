# N76: delivery counts fell after `recover`

**Found by** an independent tester that is a model.

**How it showed.** After a full stop and the override, 379 counted cycles became 71. The counts of every agent process that had ended were gone.

**Cause.** A new epoch set the `notes` file aside, and emptied the counts in memory. Running agents kept theirs, so a restore did not even start from zero.

**Fix.** Counts belong to the cluster, not to an epoch. `recover`, a restore over the same cluster and a member that joins all keep them.

**Test.** `test_new_epochs.test_counts_do_not_fall`. The store's test of its notes had asserted the old rule, and now asserts this one.

**Cost.** None measured.
