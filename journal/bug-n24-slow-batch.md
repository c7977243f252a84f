# N24: one slow batched chain made other repairs take seconds

**Found by** an independent tester (a model).

**How it showed.** With a batched chain of 2.5 s on each node, the repair of 250 batched chains of 10 ms took about 5 s.

**Cause.** A node's batches repeat up to its longest period. A seat was inserted into the middle of that list once for each repeat, and the node's load was summed afresh at each booking.

**Fix.** A seat's repeats are merged in or erased in one pass, and the load is kept as a sum.

**Test.** `Work.OfASeatGrowsOnlyWithItsRepeats`.

**What is left.** A booking still takes time in proportion to the repeats. In `schedule`, that failure now takes 0.4 s of processor time, and with 60 chains of 1 ms 0.6 s.
The work is not counted against the search's bound, since a search that gives up for it would revoke a chain that has a place.
