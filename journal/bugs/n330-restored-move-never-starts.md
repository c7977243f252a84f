# N330: a move that was loading at the backup never started after the restore

**Found by** an independent tester that is a model. Release 0.3.0 has it too.

**How it showed.** The move ended, the chain got a timed change, and the backup was restored. The chain stayed `admitted`, and an attached one delivered nothing.

**Cause.** A source's agent pairs the grants that stop with those that start, by the instant that the ledger has named. The restore took both instants of one grant back to 0,
which means none. So its "never stops" became its own start.

**Fix.** A grant with no end is paired with nothing.

**Test.** `Restore.AGrantThatLosesBothItsInstantsStarts` in `agent_test`. Its first form passed without the fix, because the grant had not been made active before the restore.
