# N1933, open: a stage that 0.5.0 pinned on a plant's only server cannot come back

**Found by** an independent tester, which is a model.

**How it shows.** After the upgrade, such a chain gets a spec without that stage. Its undo file is then refused as `impossible`.

**Cause.** It is the price of [N1331](n1331-both-copies-on-one-machine.md). To the ledger the undo is a new spec whose state one failure would lose. With a second edge node it gets a copy, and is admitted if its loop fits.

**What was tried.** The exception for chains of 0.5.0 once lasted for as long as the stage had ever run on that host. That let new chains through too ([N1932](n1932-retired-chain-passes-the-guard.md)).

**What to do.** Give the plant a second edge node, or the sink an agent of its own.

**Test.** `PowerLossOfAHost.N1331CannotBeTheOnlyMachineWithAState` requires the refusal.
