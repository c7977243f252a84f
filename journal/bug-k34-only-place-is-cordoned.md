# K34: a chain is revoked though a cordoned part has room

**Found by** reading the rules of a repair. It is meant, and the manual now says so.

**Why.** Promise 6 asks that a chain runs again or is revoked, and says nothing of cordons. Promise 4 forbids a revocation for doubt, and a cordon is no doubt but an operator's order.
The manual promises that a cordoned part takes no new grant, so that it can be switched off once it is empty.

**What was tried.** For a while a chain could stay on a cordoned part that it was on already (N190). A graph then went back to a draining node that it had left, so that was undone.

**Test.** `TimedTest.AChainWhoseOnlyOtherPlaceIsCordonedIsRevokedAndCanComeBack`. It replaces a test that was expected to fail, and asked for the opposite.
