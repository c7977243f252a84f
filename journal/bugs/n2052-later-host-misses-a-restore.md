# N2052, partly open: a host that missed a restore served a device beside the restored one

**Found by** an independent tester, which is a model.

**How it showed.** After the backup, a device had got another host in place of its only one. That host had no management network at the restore. The camera got every turn from both, and the PLC every result, with no end.

**Cause.** An only host has no lease, since no change of the plant replaces it unheard. A restore does, and the restored ledger does not know whom to tell.

**Fix.** [A host without a controller asks its neighbours](../asking-the-neighbours.md) whether it knows all hosts of its devices, and falls silent for those that have another. That happens within [the restored host's wait](n2050-restore-brings-a-former-host-back.md).

**The first fix** had the restored host tell its own neighbours for 10 s. It missed a later host that was no neighbour of it, and a restored one whose agent had just started.

**Tests.** `FurtherHost.N2052*` and `DistantHost.N2052*`. With real processes and four servers, 88 of the cycles in the 10 s after a restore were doubled before, and none is now.

**Neighbours that have restarted** have keys that the later host lacks, so it gets no answer. It then hears nobody, and [its lease](../device-lease.md) runs out (`DistantHost.N2052NorIfItsNeighboursHaveRestarted`).

**What no fix can reach.** The later host may hear neighbours, none of which has a controller. That is just as in a loss of the controllers, in which it must go on.
The restored host cannot wait for it either, since the backup need not know that it exists. `DistantHost.N2052NorIfNoNeighbour*` is expected to fail.
