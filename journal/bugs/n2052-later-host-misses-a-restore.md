# N2052, open: a host that misses a restore serves a device beside the restored one

**Found by** an independent tester, which is a model.

**How it shows.** After the backup, a device has got another host in place of its only one. That host has no management network at the restore. It goes on, and so does the first, until it hears a controller.

**Cause.** An only host has no lease, since no change of the plant replaces it unheard. A restore does, and the restored ledger does not know whom to tell.
