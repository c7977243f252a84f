# N157: an old fallback kept the reserve, and a protected chain was revoked

**Found by** an independent tester that is a model, on 0.3.0. It came by itself on 5 of 41 random full plants.

**How it showed.** A fully protected chain lost a cable, and got a sound grant with no new protection. It kept its dead grant, whose fallback went on
sending. Any time later another chain's edge node died. That chain had said that it was protected, but got no frame and was revoked.

**Cause.** An old fallback stays while it covers a part to which the new grant is exposed, in case the cable was only the first of a dead node's to be
reported. Nothing ended that. And a promotion counted every fallback that had been set off as a chain's last way.

**Fix.** From feature version 3 on:
- The old grant drains once its failure is final, since a dead node's links are all reported before then. The rise settles every protected chain again.
- A fallback keeps the reserve from a promotion only if its chain's frames would stop without it. That also ends [N154](n154-idle-fallback-blocks-promotion.md).

**Tests.** `SecondCable.*` in `tests/repair/reserve_test.cpp`.

**Cost.** The old fallback happened to shield its own chain from one more failure, which its status never promised. That is gone.
