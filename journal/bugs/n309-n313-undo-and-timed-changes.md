# N309, N313: what an undo made of timed changeovers

**In 0.5.0.** N309 is ended: an abort sets nothing again, since the timed change never left. Test: `Changeovers.LeaveAChainWaitingThatTheyHaveStartedShortlyBeforeItsTime`. The rest of this page tells of 0.4.0.

**Found by** an independent tester that is a model, in the retest of [N108](n108-failed-trial-prunes.md)'s third fix.

**N313** was a regression of that fix, and in no release. A timed changeover was to replace one chain by another. An undo could not set the new chain again, but set the retire, so the line would have stopped.
It gave up only the refused chain's change. Now it gives up all of that timed changeover, and `history` says so.

**N309.** A chain was set to begin later, and a changeover started it at once. The undo left it running, since a retire would have ended its timed change. Now it is retired, and that change is set again.
That holds for a chain that had been revoked, too, which is then `retired` and not `revoked` if that change is cancelled.
If its time is less than about 7 s away, it still runs on until then. No fix was tried for that: the undo and the setting are two requests, and the second must come a second before the time.

**Tests.** `SetNoPartOfATimedChangeoverAgainIfAnotherIsGivenUp`, `MakeAChainWaitAgainThatTheyHaveStartedEarly` and `AlsoOneThatHadBeenRevoked` in `tests/agent/changeovers_test.cpp`.
`AlsoOneWhoseTimeIsNear` is expected to fail.
