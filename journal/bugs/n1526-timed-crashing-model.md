# N1526: a timed change whose model crashed was committed

**Found by.** An independent tester, which is a model.

**How it showed.** A timed changeover's model died with each frame. The change was `committed`, and the chain lost its working spec and was revoked.

**Cause.** A dead program is a lost place, and that came before three bad answers. A chain left a timed change whenever it lost its place, and the change then counted only those that stayed. An interrupting change had the same door, which a later tester found as N1721.

**Fix.** A lost place is a failure like any other. A chain leaves only if the failure began before the instant, or if its change has no way back and the chain has nothing left to try.

**Test.** `Changes.N1526…` and `Interruption.N1526…`. They were seen to fail without the fix.

**Cost.** A node that fails during a timed change's trial can abort it. An interrupting change whose untried chain is revoked stays open until somebody acts.
