# N2161: a restore at feature version 4 told a PLC of cycles again

**Found by** an independent tester, which is a model, in two ways.

**In an unfinished upgrade,** a restore after a drain made the former host tell `lost` for 2 s of cycles whose results the PLC had had. The pact did not bind, and so neither did the wait of [N1571](n1571-restore-tells-plc-again.md).
That wait needs no word from another agent, so it now holds at any feature version.

**After the upgrade,** a restore of a backup from before it took the cluster back to version 4. A later host without a controller was then never told of the restored one ([N2052](n2052-later-host-misses-a-restore.md)).
A controller that tells an agent of a restore also answers questions about hosts. So that agent passes them on whatever the cluster's version.

**Tests.** `HostPact.N2161*`, `DistantHost.N2161*`, and the tester's two scripts.

**Cost.** In an unfinished upgrade, a device that a restore gives to another host waits 0.7 to 1.2 s.
