# N3000: healing kept moving a chain back over a lossy trunk

**Found by** a tester that is a model, with the scene of [N1623](n1623-lossy-trunk.md) mirrored. The trunk lost 1% of its packets. In 30 s the chain got eight new grants over it, lost 35 results, and was still on it.

**Cause.** The chain left the trunk for a longer path. Two seconds later healing found a shorter one: over the same trunk, to the next server, whose way had no verdict yet.
Only the escapes have a budget, so after six rounds the chain had to wait on the lossy trunk. Release 0.6.0 passed the scene, in which it began on a longer path and had nothing to shorten.

**Fix.** The groomer notes each chain that is degraded on a grant from healing, and shortens none of their paths until it forgets them all, 256 s after the first. They still get back what they lack.

**Not taken.** Healing could wait while the chain's home has a bad way, as it does for a part. But an unused way's verdict lapses after 5 s, so each round would only take longer.

**Test.** `LossyShortCut.N3000*` in `repair_test`. In 120 s the chain met the loss 30 times without the fix, and twice with it.

**Cost.** One or two tries in every 256 s, which can each lose a few frames. A new leader tries again at once.
