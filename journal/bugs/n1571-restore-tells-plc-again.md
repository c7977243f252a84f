# N1571: after a restore a PLC heard of cycles again

**Found by** an independent tester, which is a model.

**How it showed.** A PLC had changed its host since the backup. After the restore its former host told it `lost` for 2 s of cycles whose results it had had.

**Cause.** The backup's stints give that host all of the past, and it caught up on it.

**Fix.** [The hosts' pact](../host-pact.md). The restored list takes instances from the other host like any handover, so the former host waits to hear where that one has stopped.

**Test.** `HostPact.AHostThatARestoreGivesThePastServesNoneOfItAgain`. The tester's script now has 0 of 129 cycles twice.

**Cost.** None beyond the pact's.
