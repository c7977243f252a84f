# N2162: the end of an upgrade cost cycles on a host that was not touched

**Found by** an independent tester, which is a model, in 4 of 9 upgrades. The last old host was drained and restarted. On the other one, cameras missed a turn, and the PLC heard nothing of up to 7 frames.

**Cause.** That host had noted the drain as a handover to wait for, though the pact did not bind and the old agent could not answer. When the feature version rose, the note counted at once.

**Fix.** A handover that a cluster without the pact has decided is never waited for, unless it came with a restore.

**Test.** `HostPact.N2162*`, and the tester's script.
