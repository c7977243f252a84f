# N270: a chain with a short start-up was revoked after 2.4 s

**Found by** an independent tester that is a model. The fix of N38 caused it, and it was never released.

**How it showed.** An agent on the path lost the controllers, and then the chain's edge node died. With a `startup_us` of 50 ms the revocation came 2.42 s after the death.

**Cause.** A repair that was loading waited for that agent for at least 1.5 s from the final verdict, and not from the silence.

**Fix.** It waits until 1.5 s and its start-up after the silence began, and for 270 ms at least, like any chain whose place is in doubt.

**Test.** `WaitingMove.AShortStartUpPutsOffARevocationByNoMoreThanItself`.
