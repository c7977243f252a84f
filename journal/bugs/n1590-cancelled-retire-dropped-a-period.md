# N1590: a cancelled retire cost a period

**Found by.** An independent tester, which is a model.

**How it showed.** A timed retire was cancelled 170 ms before its instant, and the camera's agent confirmed in time. The camera still lost a turn, and nothing was told or counted.

**Cause.** An abort near the instant orders a pause. A source left that out only beside an aborted grant of its own, which a retire does not have.

**Fix.** The controllers tell the source when no other version can send in the pause. If it has not stopped yet, it goes on.

**Test.** `Coincidences.N1590…`. It failed with each of its eight seeds without the fix.
