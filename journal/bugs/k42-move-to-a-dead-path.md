# K42: a move switched to a path that had died

**Found by** the fault tests, and in its worst form an independent tester that is a model.

**How it showed.** The new path of a move died while the controllers were paused. They then committed its old report of a start, and gave up
the healthy grant. The chain lost 40 cycles and was revoked.

**Cause.** A report was believed however old it was, and before the agents' newer word had been judged.

**Fix.** A controller passes on no start of a chain that runs while a link of the new path is reported silent, or an agent of it has not
answered since the controller's own stall. The source repeats its report.

**Tests.** `Feeds.AMoveDoesNotTakeOverOnAPathThatMayHaveFailed`.

**Cost and limits.** Still open: a report that was in the log already when the quorum went is committed late all the same.
`OpenMoves.NoFrameTakesANewPathThatDied…` in `agent_test` loses two frames, and is expected to fail.
