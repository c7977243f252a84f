# N2034: a copy never used a server that was added later

**Found by** an independent tester, which is a model. It came with the fix of [N1331](n1331-both-copies-on-one-machine.md).

**How it showed.** A pinned tracker was admitted with two servers, and a third was added. The second died, and the chain was revoked beside the idle third.

**Cause.** Admission wrote the edge nodes of that moment into the copy's `on`, and no change of the plant renewed it.

**Fix.** The copy's places are derived. Its `on` holds only its sink, which stands for every edge node but that sink's machine (`model/state_copy.h`). In JSON it has no `on`.
So the copy depends on the sent spec alone, which also ended [N2037](n2037-sent-spec-lacks-the-copy.md).

**Not chosen.** To rewrite `on` at each change of the plant would alter every version and grant of the chain, and make saved plans and undo files stale.

**Test.** `PinnedTracker.N2034*`. Its first form passed without the fix, since it put the spec again before the failure.

**Cost.** A command of release 0.5.0 cannot read the spec of a chain with such a copy and a hosted sink.
