# N190: a chain was revoked for the cable that it was running on

**Found by** an independent tester that is a model, in the retest of N54, whose fix made it likely.

**How it showed.** A camera's only cable dropped out a few times, and was `degraded` for up to 50 s. Then the chain's edge node died, and it was revoked beside two idle nodes.

**Cause.** A repair is a new grant, and no new grant could cross a degraded link.

**Fix.** A displacement records the degraded links that were carrying the chain. Rather than be revoked, the chain stays on them. It still takes none that it was not on.
A real frame is not sent twice, so an attached chain has until 1.5 s to bring a result over a degraded link, and is then revoked as before.

**Tests.** `RepairTest.AChainStaysOnItsOnlyCableRatherThanBeRevokedForAnotherFailure`, `ItTakesNoDegradedLinkThatItWasNotOn`, and `Programs.ARepairThatStaysOnADegradedCableRunsOrIsRevokedInTime`.

**Cost and limits.** Such a repair waits for the final verdict, about 0.9 s. A stored displacement has one more field. A chain whose only other place is a cordoned node is still revoked: the operator has closed that.

**Not chosen.** The agents could call such a link `held` between its dropouts. That leaves a window after each, and does nothing for steady loss.

**Tried and undone.** The first form let a chain stay on cordoned and draining parts too, to mend a part of K34. `test_real_faults` then saw a graph that had left a draining node go back
to it for a lost sink. An operator who has drained a node may switch it off, so that half was taken out. `RepairTest.ACordonedPartGetsNoGrantEvenOfAChainThatWasOnIt` fails with it.
