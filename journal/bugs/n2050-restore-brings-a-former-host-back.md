# N2050: a restore that gave a device back to its former host doubled a cycle

**Found by** an independent tester, which is a model.

**How it showed.** After the backup, a camera and a PLC had got another host in place of their only one. At the restore the PLC heard a result from that one, and then `lost` for the same cycle from the first.

**Cause.** N1876's fix waits for a host that the agent knows from its own stints. An agent that has been no host for 10 s knows of none, and began at once.

**Fix.** After a restore, an agent that has not served a hosted end in the last 2 s waits as it does for a host that does not answer.

**Cost.** Such a chain starts 0.7 s later after a restore.

**An agent that starts with the restore** had no earlier epoch to compare with, and began at once. Its controller now tells it so, if it is the first of its node since the restore.

**Tests.** `FurtherHost.N2050*` and `DistantHost.N2050*` fail without their fixes.

**Left.** That word is lost if the agent or its controller dies just between the registration and the first table. A device that has been cabled to another agent has no stints. And see [N2052](n2052-later-host-misses-a-restore.md).
