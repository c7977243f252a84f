# N1876: a restore to a plant with one host told the PLC of cycles again

**Found by** an independent tester, which is a model.

**How it showed.** The backup was from before the second host was added. The first then told `lost` for 21 cycles that the second had served.

**Cause.** [N1571's fix](n1571-restore-tells-plc-again.md) waits only for hosts of the present plant.

**Fix.** A host that takes instances from a node which is no longer a host serves none until the first rule must have silenced that node.

**Test.** `HostPact.N1876*`.

**Cost.** About 0.7 s without results after such a restore, by the timers.
