# N47: revoked chains came back out of order

**Found by** an independent tester that is a model.

**How it showed.** While clients retired chains, `readmit` chains of priority 0 came back before those of 9.

**Cause.** Retries went through the waiting chains 16 to a round, and room that opened meanwhile went to whoever was next.

**Fix.** Up to 512 retries share one round, and so see the same room. A sweep that is under way starts over when room opens, unless it has
passed 256 chains.

**Tests.** `Storm.RoomThatOpensInTheMiddleOfTheRetriesGoesToTheHighestPriority`.

**Cost and limits.** Always starting over would starve the last chains on a busy plant. So with more than 512 waiting, the order can still
slip.
`Storm.SoItDoesIfHundredsAwaitReadmission` is marked as expected to fail.
