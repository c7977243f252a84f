# N243: an undo took back a confirmed spec that was not its changeover's

**Found by** an independent tester that is a model, in a retest of N108, whose second fix caused it. A put of v2 was confirmed and waiting. An atomic changeover edited that chain's
priority, and another chain failed its trial. The undo put the first back to v1.

**Cause.** The record kept the spec that had the frames, on the guess that a changeover supersedes a spec which has yet to run. The simulation's check made the same guess.

**Fix.** A chain goes back to the spec that its status had before the changeover.

**Test.** `GoBackToAConfirmedSpecThatHadYetToRun` in `tests/agent/changeovers_test.cpp`.
