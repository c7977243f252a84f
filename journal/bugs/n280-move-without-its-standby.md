# N280: a move took over without its standby

**Found by** an independent tester that is a model, also in 0.3.0.

**How it showed.** The agent of the new standby's node was out of touch while a move loaded. The move took over with one grant and ended the old pair, and the next death revoked the chain.

**Cause.** N223's fix held a hand-over only for a stranded fallback. A stranded standby or second copy was let go.

**Fix.** It is waited for in the same way, while the spec or the grant that it replaces has a spare that works. Another place for it ends the wait.

**Test.** `WaitingMove.AMoveWaitsForAStandbyWhoseAgentIsOutOfTouch`.

**Cost.** With no other place, such a move or drain waits until that agent is back.
