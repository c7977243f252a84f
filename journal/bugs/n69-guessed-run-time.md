# N69: a guess at the run time dropped turns

An independent tester that is a model found it. A punctual camera got no turn in 7% of its periods, and a small job behind large ones in none.

**Cause.** A waiting turn was dropped if the shorter of the *program's* last two run times no longer fitted. A camera's run time is mostly its wait
for the release, and another chain's frames may be far larger.

**Fix.** A source's turn is never dropped before its end. A stage's is dropped only if its booked time no longer fits, which is the contract's rule.
Even then it is run if its own chain's frames have taken less.

**Test.** `ASourceThatWaitsForItsReleaseGetsEachTurn` and `ATurnIsNotDroppedForTheTimeThatAnotherChainsFramesTake` in `attachment_test`.

**Not chosen.** With no rule at all, a turn that starts too late makes every later one on a full lane late too, also those of other chains.
