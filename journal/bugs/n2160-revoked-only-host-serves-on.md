# N2160: an only host that was revoked and replaced served on

**Found by** an independent tester, which is a model. For as long as it ran, the camera had two turns in each cycle, and the PLC heard `lost` beside each result.

**Cause.** A host that has `failed` may be replaced. An only host has no lease, and its successor has a line only to the device's present hosts.

**Fix.** One that has only lost its controllers now [asks its neighbours](../asking-the-neighbours.md). They pass on nothing for a revoked key. So once they have shut it out, they answer by themselves that all of its devices may have another host.

**A regression.** A neighbour that had lost the controllers, and so missed the renewal, still gave that answer. The renewed host then stopped with the controllers. A second tester found that, and only a neighbour that has a controller now answers.

**Tests.** `FurtherHost.N2160*`, and the tester's script.

**The rest.** A host that was paused or cut off for over 10 s from the revocation on was no longer read by its neighbours, and got no answer. [A lease](../device-lease.md) has replaced that answer, and covers this too (`FurtherHost.N2160AlsoIfItWasPausedMeanwhile`).
