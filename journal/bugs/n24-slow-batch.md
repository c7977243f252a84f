# N24: one slow batched chain made other repairs take seconds

**Found by** an independent tester (a model).

**How it showed.** With a batched chain of 2.5 s on each node, the repair of 250 batched chains of 10 ms took about 5 s.

**Cause.** A node's batches repeat up to its longest period. A seat was inserted into the middle of that list once for each repeat, and the node's load was summed afresh at each booking.

**Fix.** A seat's repeats are merged in or erased in one pass, and the load is kept as a sum.

That was not enough: 1,000 chains of 10 ms still took 2.6 s, and 250 of 1 ms 3.6 s. So each batch now has its own period, and is listed once for each repeat only
where a slower chain sits in it. Those two repairs then took 0.6 and 0.4 s, in one run each on a busy machine.

**Tests.** `Work.OfASeatGrowsOnlyWithItsRepeats`, `Work.OfASeatDoesNotGrowWithASlowChainThatItDoesNotSitWith`.

**What is left.** The chains that share a slow chain's batch, with its program and in its slot, still book each repeat. So slow chains in every batch of a node would bring the delay back.
The work is not counted against the search's bound, since a search that gives up for it would revoke a chain that has a place.
`Work.OfASeatDoesNotGrowWithASlowChainThatItSitsWith` shows the repeats, and is expected to fail.
