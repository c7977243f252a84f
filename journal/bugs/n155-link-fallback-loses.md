# N155: the agents gave the reserve to priority 0, if priority 9's fallback was around a link

**Found by** an independent tester that is a model, on 0.3.0.

**How it showed.** An edge node and an unrelated cable failed together. Priority 9 lost 88 cycles in a row, and all of them while the controllers were paused.

**Cause.** The agents put fallbacks around a node before those around a link. That is right if one dead node explains both silences, but they did it for any two.

**Fix.** Once both failures are confirmed, a fallback around a link yields only if it leads through a node that a rival covers. Otherwise the priorities decide.
A fallback that avoids the link's far node without covering it cannot be recognized in that way, so it never ranks as confirmed.

**Tests.** `Fallbacks.AlsoIfItsFallbackIsAroundALinkAndTheOtherAroundANodeElsewhere`, and `Fallbacks.ButNotAroundALinkIntoTheNodeThatTheOtherCovers` for what must not change.

**What did not work.** On paper, priority first in all cases: a useless fallback into a dead switch would take the reserve of a chain that is protected against it.
Marking the unrecognizable fallback as having no reserve also kept it from sending frames again, which an existing test showed as one more lost cycle.

**What is left.** Priority 9 still lost 2 to 4 cycles in the tester's scene, since priorities do not count until a silence is confirmed. It also still
yields if it passes a live node that the rival's fallback covers beside the dead one.
The two tests of `TwoFailures` show these, and are expected to fail.

**In 0.5.0** a [claim](../reserve-claims.md) names the node that its fallback takes for dead, and when its silence began. Both tests pass, and priority 9 loses no cycle in them.
