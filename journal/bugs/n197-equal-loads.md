# N197: the spec that ran got nothing back if both programs loaded equally long

**Found by** an independent tester that is a model, in the retest of N184 and N189.

**How it showed.** During the usual upgrade, with the same `startup_us` in both specs, a sink whose cable had been out got nothing until the move was made, and a protected chain got no new fallback.

**Cause.** A move counted as slow only if it loaded for longer than the earlier spec. But the earlier program is loaded already where it runs.

**Fix.** Any move that has to load is slow.

**Test.** `WaitingMove.TheSpecThatHasTheFramesIsProtectedAgain`, in its third case.
