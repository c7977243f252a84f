# N1763: a deaf host's last good results count as missed

**Open.**

**Found by** the simulation, in a drill with passive switches.

**How it showed.** A host with a whole chain heard nobody, and gave the PLC good results until its lease ended. Those after the end of its stint were counted as missed.

**Cause.** The duty passes at the stint's instant. The new host leaves out the cycles that the old one may have served, and cannot know what came of them.

**Thought through, and not built.** The former host cannot add its good results later, since the misses have been shown and counts never fall. The new host cannot wait for it, since it may be dead. It could count those cycles as `unobserved`, but a dead host looks the same, and 0.7 s of every such outage would then vanish from the counts. Too many misses after a rare fault seem better than too few after a common one.

**Test.** `FormerHost.HasItsLastGoodResultsCountedThoughItWasDeaf`, which is expected to fail.
