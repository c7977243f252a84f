# N183: after a restore a new sink inherits another's counts (open)

An independent tester that is a model found it, also in 0.3.0. The plant gains a sink after a backup, is restored, and gains another. That one shows the first one's cycles in the same graph.

**Cause.** Rows name a sink by its node's index. They outlive a restore, which gives that index out again.

**Not fixed.** Rows would have to hold the node's id.

**Test.** None yet.
