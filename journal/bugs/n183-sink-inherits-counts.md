# N183: after a restore a new sink inherited another's counts

**Found by** an independent tester that is a model. Release 0.3.0 has it too.

**How it showed.** The plant gained a sink after a backup, was restored, and gained another. That one showed the first one's cycles in the same graph: 618 after one second.

**Cause.** Rows named a sink by its node's index. They outlive a restore, which gives that index out again.

**Fix.** A row also holds a hash of the node's id. One whose index now has another id is read as a former sink's.

**Test.** `test_new_epochs.test_a_new_sink_has_no_counts_of_one_that_the_backup_lacked`.

**Cost.** A new field in each row, and a longer name for a graph's rows.
