# N350: a timed changeover that was set before an upgrade's end is not taken back whole

**Found by** an independent tester that is a model.

**How it shows.** The next shift's changeover is set on 0.3.0, and its new model fails after the upgrade. The chain that it retired stays retired, as it would on 0.3.0.

**Cause.** That release does not store which request set a timed change, and the way back is made for each request.

**Tried, and dropped.** I took all such changes of one time for one changeover, and the marked test passed. But in a second test two requests chose the same time, and one's broken model
brought back a chain that the other had retired on purpose. That is worse. A timed retire stores no revision by which its request could be told.
The upgrade's steps say to set them again.

**Test.** `Changeovers.AreExpectedToFailToGoBackIfTheirTimeWasSetBeforeAnUpgrade`.

**In 0.5.0.** The missing fact cannot be recovered, so this is a stated limit of [the conversion](../converter.md). Its test went with the old rules.
