# N1900: a copy that had stayed on the disk came back as an old state

**Found by** an independent tester, which is a model. The fix of [N1753](n1753-copy-deleted-unread.md) had caused it.

**How it showed.** During an upgrade, the PLC's machine booted with a full `/run`, served the chain, and booted again. The count went from 53 to 28, with no `state_reset`.

**Cause.** A copy that could not be taken back stayed on the disk, and only a claim put it in doubt. No claim is recorded below feature version 5.

**Fix.** The copy stays only until this process serves its chain. The keeper then gets its bytes, also if the folder is still full, and the copy is deleted.

**Test.** `Shelves.N1900*`.

**Cost.** In that rare case the thread that carries frames waits once for the disk.
