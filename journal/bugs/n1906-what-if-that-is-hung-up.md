# N1906: a what-if whose client hung up failed a check

**Found by** an independent tester, which is a model.

**How it showed.** `status` then named a sound chain for an hour, in about one hang-up of 20.

**Cause.** The work was ended at the start of `Planner::book`. Three callers had already noted the grant, and released it as they were unwound. That came with the limits on what-ifs.

**Fix.** That safe point comes after the booking.

**Test.** `Containment.N1906*`.
