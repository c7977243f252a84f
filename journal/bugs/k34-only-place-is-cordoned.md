# K34: a chain is revoked though a cordoned part has room

**Found by** reading the rules of a repair. It is meant, and the manual now says so.

**Why.** Promise 6 asks that a chain runs again or is revoked, and says nothing of cordons. Promise 4 forbids a revocation for doubt, and a cordon is no doubt but an operator's order.
The manual promises that a cordoned part takes no new grant, so that it can be switched off once it is empty.

**What was tried.** For a while a chain could stay on a cordoned part that it was on already (N190). A graph then went back to a draining node that it had left, so that was undone.

**Test.** `TimedTest.AChainWhoseOnlyOtherPlaceIsCordonedIsRevokedAndCanComeBack`. It replaces a test that was expected to fail, and asked for the opposite.

## A mute node beside a starved neighbour

This is K34's other part, [found by a reader](../who-is-revoked.md) with the simulation. It still shows: with that fault added to the contests, 7 of 600 revoked the higher priority.
I traced one of them to its end. The lower priority was displaced by a false alarm on another link of the starved switch, and gave up its old grant before that alarm passed.
So nothing tied its repair to the node's failure, and a repair after a false alarm never gives way.

No fix was tried. `MuteNode.AlsoBesideAStarvedNeighbour` in `repair_test` plays verdicts like that run's to the ledger, and is expected to fail.

**Fix, in 0.5.0.** A flagged repair remembers the whole path that its chain left, and gives way if any part of that has failed ([the final solve](../final-solve.md)). That test now passes.
The 600 contests were not run again, since the simulation does not have that fault.
