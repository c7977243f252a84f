# N200: a move that was still loading took the reserve from a chain that ran

**Found by** an independent tester that is a model, in the retest of N154.

**How it showed.** Two nodes died 0.1 s apart: that of a loading move, and that of a running protected chain. They shared a spare. The running chain was revoked, though the move could have been taken back for nothing.

**Cause.** N154's rule, that a fallback which frames depend on comes first, knew timed changes but not waiting moves. And the chain that was being promoted always counted as depending on it.

**Fix.** A spec that has yet to take over has the lesser claim, on either side of a promotion.

**Test.** `SharedSpare.NorDoesAMoveThatHasYetToTakeOver`.
