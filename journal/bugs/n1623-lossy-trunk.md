# N1623: a chain went from server to server behind a lossy trunk

**Found by** an independent tester, which is a model. The trunk lost 1% of its packets, which is every third picture. The chain got a dozen grants over it before it left.

**Cause.** Lost pictures degrade only the way that they took. Keep-alives pass at 1%, so the trunk's other ways looked sound.

**Fix.** A chain that leaves a degraded way also leaves as many of that way's trunks as it can (`plan_escape` in `repair/round.cpp`).

**Still open.** The trunk is not blamed, so a new chain may take it, and leaves after its first lost pictures. A chain with no way around it still tries each server behind it.

**Test.** `BadWays.AChainThatLeavesALossyWayLeavesItsTrunkToo` failed before the fix.

**Cost.** One more search for each trunk of the way.
