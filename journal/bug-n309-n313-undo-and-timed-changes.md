# N309, N313: what an undo made of timed changeovers

**Found by** an independent tester that is a model, in the retest of [N108](bug-n108-failed-trial-prunes.md)'s third fix.

**N313** was a regression of that fix, and in no release. A timed changeover was to replace one chain by another. An undo could not set the new chain again, but set the retire, so the line would have stopped.
It gave up only the refused chain's change. Now it gives up all of that timed changeover, and `history` says so.

**N309.** A chain was set to begin later, and a changeover started it at once. The undo left it running, since a retire would have ended its timed change. Now it is retired, and that change is set again.
If its time is less than about 7 s away, or the chain had been revoked, it still runs on.

**Tests.** `SetNoPartOfATimedChangeoverAgainIfAnotherIsGivenUp` and `MakeAChainWaitAgainThatTheyHaveStartedEarly` in `tests/agent/changeovers_test.cpp`.
