# N284: a chain is revoked for room that the same round frees

**Found by** the simulation's new check of each revocation (seed 125 of 41d23fb6).

**Cause.** A timed change keeps its grants on a dead path until it has new ones, or its chain is revoked. Their room on healthy nodes is then still booked while a round plans. If that round revokes
this chain and another that could have used the room, both revocations stand.

It is **open**, and no fix was tried. A round could put off the revocations behind one that frees room, but a failure under thousands of timed changes would then take a round for each.

**Test.** `N284AChainGetsTheRoom…` in `repair_test` is expected to fail. The simulation counts each case as an excuse.
