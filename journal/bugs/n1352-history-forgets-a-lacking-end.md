# N1352: `history` forgot that a graph had run without an end

**How it showed.** A line said "runs on without cam-2". Once the camera was back, the same line said only where the graph had stayed.

**Cause.** An outage is joined from several entries, and the last one replaced the list of lacking ends.

**Fix.** The outage keeps the ends that it has got back, and when, as `was_without` and `was_without_us`. The line ends in "ran without cam-2 for 12 s".

**Test.** `OutageOfAGraph.RemembersTheEndsThatItHasGotBack`. It needs the new fields, so it has not run without the fix.
