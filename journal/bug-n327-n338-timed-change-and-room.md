# N327, N338 (open): what a timed change's right to room still gets wrong

**Found by** an independent tester that is a model. No fix was tried for either. What follows is reasoning.

**N327.** A node dies under a running chain and under a timed change of a higher priority. The chain is repaired, a new put takes its only other place, and at the verdict the timed change takes the repair back.
Requests wait only for the nodes that the timed change may use. They would have to wait for those of every repair that it may take back, and until its last try is over, where they are now let go at the verdict.

**N338.** A timed graph that keeps one sink counts as having a path, so it has no right to a lower priority's repair, and switches without its other sinks. It needs a right like that of a running graph that has lost a sink.

**Tests.** `WiderLoss.NoRequestTakesTheRoom…` and `LostReservation.OfAGraphThatKeepsOneSink…` in `repair_test` are expected to fail.
