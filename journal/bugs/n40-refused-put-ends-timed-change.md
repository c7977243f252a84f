# N40: a refused put deleted a timed change

**Found by** an independent tester that is a model.

**How it showed.** Tomorrow's spec was tried today, gave no result, and was taken back. The timed change was gone.

**Cause.** A put of the very spec ended the timed change when it was admitted.

**Fix.** It does so only once it can no longer be taken back. The history then has an entry for the end of the timed change.

**Tests.** `WaitingMove.APutOfTheTimedSpecEndsTheTimedChangeOnlyOnceItRuns`.

**Cost and limits.** The reserved room is held until the put runs. The rule waits for feature version 3.
