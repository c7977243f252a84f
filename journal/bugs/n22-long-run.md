# N22: a very long supplied run stalled all controllers

**Found by** an independent tester (a model).

**How it showed.** A run of 150,000 slots in a period of one slot kept every controller busy for seconds, at each booking and release.

**Cause.** `for_each_slot` walked the whole run once for each period of the row.

**Fix.** Whole periods of a run are added in one step, so stored grants of that kind are cheap too. Supplied grants are bounded by the deadline, and by the work of booking and proving them.

**Tests.** `SuppliedGrants.ALongRunIsBookedInOneStepForEachSlot`, `SuppliedGrants.AreBoundedBeforeTheyAreBooked`. One of the tester's scripts needed the odd grant to be taken, and now also accepts that it is passed over.

**Cost.** Grants past the bounds are planned afresh.
