# N2052, partly open: a host that missed a restore served a device beside the restored one

**Found by** an independent tester, which is a model.

**How it showed.** After the backup, a device had got another host in place of its only one. That host had no management network at the restore. The camera got every turn from both, and the PLC every result, with no end.

**Cause.** An only host has no lease, since no change of the plant replaces it unheard. A restore does, and the restored ledger does not know whom to tell.

**Fix.** An agent that a restore makes a device's host tells all its neighbours of that for 10 s (`agent/restore_notices.h`). The later host reads it as it does [a further host's word](n1870-further-host-beside-a-deaf-one.md), and falls silent within [the restored one's wait](n2050-restore-brings-a-former-host-back.md).

**Test.** `FurtherHost.N2052*` failed before the fix.

**Left.** The two must be neighbours that hear each other in those 10 s, and the restored host must have been running before the restore. A lease for every only host would end that, but would stop its chains whenever the controllers are lost. `DistantHost.N2052*` is expected to fail.
