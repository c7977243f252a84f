# N252: two grants of one phase carried different frames

**Found by** the simulation (seed 80000439 of a3bfc72d). It came in with [the fix of N62](n62-stale-result.md), and was in no release.

**How it showed.** An attached chain with a standby was moving to a later phase when the new standby's program hung. It was moved back to its first phase, into the
slots of the grants that still ran. Its sink then heard `overran` for two cycles, on a healthy path.

**Cause.** Each grant decided by itself who has the camera's turn. The oldest kept it. The newest left it to the one in between, and borrowed the frame of the cycle before.
So a stage was called for two frames in slots that hold one.

**Fix.** If one grant of a phase takes the turn, all of that phase take its frame.

**Test.** `GrantsOfOnePhaseCarryTheSameFrameThoughOneOfAnotherCameBetweenThem` in `agent_test`. Without the fix it counts 40 calls in 20 cycles.
