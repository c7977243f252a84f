# N350: a timed changeover that was set before an upgrade's end is not taken back whole

**Found by** an independent tester that is a model. It is open.

**How it shows.** The next shift's changeover is set on 0.3.0, and its new model fails after the upgrade. The chain that it retired stays retired, as it would on 0.3.0.

**Cause.** That release does not store which request set a timed change, and the way back is made for each request.

**No fix was tried.** The ledger could take all such changes of one time for one changeover. Then one line's broken model would take back another line's sound change, which is worse.
The upgrade's steps say to set them again.

**Test.** `Changeovers.AreExpectedToFailToGoBackIfTheirTimeWasSetBeforeAnUpgrade`.
