# N2802: an attached chain with a standby was refused on an empty plant

**Found by** an independent tester, which is a model. No release had it.

**Cause.** A segment's pacer is a hash of its hops. The first grant's last segment got [a higher rate](../spare-time.md) afterwards, and kept its pacer. The standby's was planned alike but kept the low rate, so two different segments had one pacer.

**Fix.** A segment whose rate is raised gets its pacer anew. The tester's 30 cases held 0 to 24 of 24 chains, and now all hold 24.

**Test.** `Haste.LeavesAStandbyAPacerOfItsOwn`.
