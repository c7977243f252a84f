# N1570: a revoked host served on

**Found by** an independent tester, which is a model.

**How it showed.** After `certificate revoke` of a device's host the chain moved, but the old host went on triggering the camera and telling the PLC `lost`.

**Cause.** A revoked agent is only hung up on, which looks to it like a loss of the controllers.

**Fix.** [The hosts' pact](../host-pact.md). The other hosts shut it out when its neighbours do, so it hears nobody and falls silent.

**Test.** `HostPost.ShutsOutARevokedHostOnceItHasHadTimeToRenew`, with the tests of N1110 for the silence. The tester's script had 50 of 50 cycles twice, and now has none.

**Not chosen.** Telling the agent of its revocation would not reach one that is cut off.
