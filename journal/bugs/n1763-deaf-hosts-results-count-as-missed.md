# N1763: a deaf host's last good results count as missed

**Open.**

**Found by** the simulation, in a drill with passive switches.

**How it showed.** A host with a whole chain heard nobody, and gave the PLC good results until its lease ended. Those after the end of its stint were counted as missed.

**Cause.** The duty passes at the stint's instant. The new host leaves out the cycles that the old one may have served, and cannot know what came of them. No fix has been tried.

**Test.** `FormerHost.HasItsLastGoodResultsCountedThoughItWasDeaf`, which is expected to fail.
