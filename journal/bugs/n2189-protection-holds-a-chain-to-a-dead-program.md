# N2189: a chain that lacked its protection stayed with a dead program

**Found by** an independent tester, which is a model. Release 0.5.0 has it too.

**How it showed.** A protected chain's spare server was off or drained. Its camera's or PLC's program then ended on the host in use. The chain stayed `admitted` for good, beside a ready copy on the other host.

**Cause.** A grant on the wrong host counts as one that works, and such a chain moves only if it keeps its protection.

**Fix.** If the program is missing on the chain's host, and no protected place exists, the chain moves alone. It then says `protection_missing`, and is protected again when there is room.

**Test.** `HostedRepair.N2189…`. Its first form passed without the fix, since its stage could run on the camera's host, which needs no fallback. The tester's four scenes now run again after 0.7 s.
