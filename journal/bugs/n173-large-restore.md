# N173: a restore of a large backup set plant time back

**Found by** an independent tester that is a model, while it tried the fix of [N64](n64-plant-time-goes-back.md). That fix had made it worse: timed changes were no longer set anew.

**How it showed.** With 150,000 retired chains, in about half of the restores onto empty directories, plant time lost the whole outage.

**Cause.** The leader waited 300 ms for a second wall clock, and the followers took longer to load the ledger. It then logged the backup's plant time beside the present wall time,
and the followers read from those entries that no time had passed.

**Fix.** A leader that has only one wall clock's reading waits up to 10 s for a second, and logs nothing meanwhile. Agents that know the time end the wait.

**Test.** `WallClocks.ALeaderLogsNoTimeUntilAFollowerHasLoadedTheLedgerAndReadItsOwn`.

**Cost.** If everything restarts in the middle of an upgrade, a lone new controller takes up to 10 s longer, since the old ones tell no wall time.
A ledger that takes longer than that to load meets the race again.
