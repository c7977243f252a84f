# N284: a chain was revoked for room that the same round freed

**Found by** the simulation's check of each revocation (seed 125 of 41d23fb6).

**Cause.** A timed change kept its grants on a dead path until it had new ones, or its chain was revoked. Their room on healthy nodes was still booked while the last tries were planned.

**Fix.** The verdict that gives a chain its last try also frees its timed grants, if they have all failed. Its revocation would have done that a moment later. The timed change stays, and gets new grants when there is room.
A chain that runs on keeps them, in case their path comes back.

**Tests.** `DeadReservation` in `repair_test`. The first two fail without the fix.

**Not built.** A round could put off the revocations behind one that frees room. That takes a round for each timed change, and does nothing for a chain that has its turn first.

**Cost.** If the last try does find a place, the timed change has to be placed afresh, also if its path comes back.
