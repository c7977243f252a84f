# N281: a dead node that stayed in doubt made puts time out

**Found by** an independent tester that is a model, also in 0.3.0.

**How it showed.** An edge node died, and its only switch's agent lost the controllers before the verdict. Puts on healthy parts got 503 for as long as that lasted.

**Cause.** N213's fix ended the wait only if both ends of the silent link were out of touch. Here one was silent.

**Fix.** No request waits for the verdict on a silent node whose neighbours are all out of touch.

**Test.** `WaitingMove.NoPutWaitsForADeadNodeWhoseSwitchIsOutOfTouch`.

**Cost.** As with N213, a newcomer may have the room by the time that the verdict comes.
