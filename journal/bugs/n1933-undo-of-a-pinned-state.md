# N1933: a stage that 0.5.0 had pinned on its sink's host could not come back

**Found by** an independent tester, which is a model.

**How it showed.** After the upgrade, such a chain on a plant with one server got a spec without that stage. Its undo file was then refused as `impossible`.

**Cause.** To the ledger the undo was a new spec whose state one failure would lose ([N1331](n1331-both-copies-on-one-machine.md)).

**Fix.** The ledger records the sinks for which a chain has run so (`ChainRecord::sinks_without_copy`). The chain may go back to such a spec until it is retired ([N2093](n2093-no-way-back-after-a-late-copy.md)). If a copy fits, the leader then adds it.

**What failed before.** The exception once went by the list of witnesses, which let new chains through too ([N1932](n1932-retired-chain-passes-the-guard.md)).

**Test.** `PinnedTrackerOfAnOlderRelease.N1933*`.

**Cost.** One more stored field, from feature version 5 on. A chain that is retired and put again is a new one, and is refused as before.
