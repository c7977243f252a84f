# N327, N338 (open): what a timed change's right to room still gets wrong

**Found by** an independent tester that is a model.

**N327.** A node dies under a running chain and under a timed change of a higher priority. The chain is repaired, a new put takes its only other place, and at the verdict the timed change takes the repair back.
Requests wait only for the nodes that the timed change may use. I tried making every request wait while a timed change's path is in doubt. The tester's script still failed in 1 of 6 runs,
since the verdict lets the request go, and it then races the last try. That also holds up the whole plant for each false alarm, so it was dropped. A fix needs a wait that ends with the last try, which the ledger does not record.

**N338.** A timed graph that keeps one sink counts as having a path, so it has no right to a lower priority's repair, and switches without its other sinks. It needs a right like that of a running graph that has lost a sink.
I tried three changes together: a torn reservation counts as lost, the graph takes no smaller place before the verdict, and at the verdict a whole place in a lower priority's room beats a smaller one in free room.
The marked test and 300 seeds passed. But a graph whose standby was whole then counted as lost too, and held up requests. And one whose switch was 2.5 s away still lost its sink.
Each needs one more special case in rules whose last fixes caused regressions, so it was dropped.

**Tests.** `WiderLoss.NoRequestTakesTheRoom…` and `LostReservation.OfAGraphThatKeepsOneSink…` in `repair_test` are expected to fail.

**Ended in 0.5.0.** [A timed change now evicts nobody](../one-change.md), so the right that this was about is withdrawn. It says what hinders it, and needs attention. The test is `LostReservation.EvictsNoRunningChainAndSaysWhatHindersIt`.
