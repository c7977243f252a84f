# N1781: a chain was revoked because only a cordoned host had its device's program

**Found by** reading, beside [N1612](n1612-program-on-a-dead-host.md). The chain waited for its program on its own host, and the death of its stage's server revoked it.

**Cause.** Once any host had the program, the planner tried no other, even if that host took no grant.

**Fix.** If no open host has the program, a displaced chain may keep a host of its lost path. It follows the program later, as before.

**Test.** `HostedRepair.KeepsItsHostIfOnlyACordonedOneHasTheProgram` failed before the fix.
