# K42: a move switched to a path that had died

**Found by** the fault tests, and in its worst form an independent tester that is a model.

**How it showed.** The new path of a move died while the controllers were paused. They then committed its old report of a start, and gave up
the healthy grant. The chain lost 40 cycles and was revoked.

**Cause.** A report was believed however old it was, and before the agents' newer word had been judged.

**Fix.** A controller passes on no start of a chain that runs while a link of the new path is reported silent, or an agent of it has not
answered since the controller's own stall. The source repeats its report.

**Tests.** `Feeds.AMoveDoesNotTakeOverOnAPathThatMayHaveFailed`.

**The rest, mended in 0.5.0.** A report that was in the log already when the quorum went is committed late all the same, and the source then switched to the dead path for up to three frames.
The ledger cannot tell, since the entry carries the time at which it was proposed. The source can: its order names an instant that is long past. So a source that hears of a switch over 0.1 s
after its instant probes the new path again, and keeps to the old spec until that has answered. It confirms nothing meanwhile, and to the ledger it is only a source that hears late.
After a second it switches anyway, since a verdict would have come by then.

`OpenMoves.NoFrameTakesANewPathThatDied…` in `agent_test` lost two frames, and now loses none.

**Cost and limits.** Such a source switches later by the probe's round trip. The cameras of a graph that are in several agents do not wait, since the others may have switched in time.
Probing each held grant all the time would need no such delay, but a timed change can hold thousands for hours.
