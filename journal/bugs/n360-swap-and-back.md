# N360: two sinks that swap and swap back exchange what 0.3.0 counted for them

**Found by** an independent tester that is a model, who retested [N354](n341-old-agents-counts-go-by-place.md).

**Cause.** A row of 0.3.0 names only a place, and goes to the sink that has left that place since. After two swaps both have, and no row says which had it first.

**No fix was tried.** Going by the row's process cannot tell two sinks of one agent apart, and would bring N354 back. Each row would need the time at which it began, which changes what agents send and controllers store.

**Test.** `Rows.N360SinksThatSwapAndSwapBackKeepWhatAnEarlierReleaseCounted`, expected to fail.

**In 0.5.0.** It is still open, and its marked test is gone. [The conversion](../converter.md) could give each old row its sink once, so that no later swap moves it.
