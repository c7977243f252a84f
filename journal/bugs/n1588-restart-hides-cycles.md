# N1588: a restart of a sink's agent hid a deadline of cycles

**Found by** an independent tester, which is a model.

**How it showed.** After two restarts 42 of 462 cycles were neither counted nor `unobserved`.

**Cause.** A tally has the cycles whose deadline has passed, but `unobserved` began with those that had not ended by its time.

**Fix.** It begins a deadline earlier.

**Test.** `Counting.ThoseThatNobodyWatchedAreShownAsUnobserved` had a tally that no agent can make. With a true one it failed before.

**Cost.** None.
