# N360: two sinks that swap and swap back exchange what 0.3.0 counted for them

**Found by** an independent tester that is a model, who retested [N354](n341-old-agents-counts-go-by-place.md).

**Cause.** A row of 0.3.0 names only a place, and goes to the sink that has left that place since. After two swaps both have, and no row says which had it first.

**In 0.4.0 no fix was tried.** Going by the row's process cannot tell two sinks of one agent apart, and would bring N354 back. Each row would need the time at which it began, which changes what agents send and controllers store.

**Fix, in 0.5.0.** No old agent counts any more, so each old row gets its sink once, in the first round in which a majority has answered. It keeps its id, since a renamed row would count twice beside a controller that has yet to rename it.
Doing that as the notes are converted would not do: they are read before the ledger, and a controller that starts after a swap would name them otherwise. Two swaps under 0.4.0 have left nothing by which to tell.

**Test.** `Rows.SinksThatSwapAndSwapBackKeepWhatAnEarlierReleaseCounted`.
