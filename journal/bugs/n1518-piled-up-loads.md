# N1518: repairs waited behind one load of the ledger for each change of the plant

An independent tester, which is a model, found it.

**How it showed.** Forty cameras were added one by one. A node that failed 2 s after the last answer was repaired after 5 to 8 s.

**Cause.** Each change queued a `Load` for each planner thread, and a change was answered sooner than a load took.

**Fix.** A new plant abandons the loads before it, as it does their jobs. A worker skips those, and the news that follows them.

**Test.** `Pools.AWorkerSkipsTheLedgerOfAPlantThatHasBeenReplaced`.

**Cost.** None.
