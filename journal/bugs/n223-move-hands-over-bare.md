# N223: a move took over without protection while its spare was out of touch

**Found by** an independent tester that is a model.

**How it showed.** The spare node's agent lost the controllers during a protected move. The move took over with no fallback, and ended the old one, which was ready.

**Cause.** A fallback that could not be installed was dropped, and a hand-over waits only for fallbacks that exist.

**Fix.** It stays, and holds up the hand-over, while the grant to be replaced works and has a working fallback. It is replaced if there is another spare.

**Test.** `WaitingMove.ItDoesNotTakeOverBareWhileItsSpareIsOutOfTouch`.

**Cost.** With no other spare, such a move or drain waits until the agent is back.
