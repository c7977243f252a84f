# N233: a graph stopped the twin that still served a sink

**Found by** an independent tester that is a model.

**How it showed.** A dead switch held one sink and one twin's node. The other twin's link to it was reported first, as `down`, and that twin was drained in favour of the dead one.

**Cause.** A dead node's links are reported one by one. Only a grant on its fallback waited for the verdict for that reason.

**Fix.** A torn twin runs on until the verdict too.

**Test.** `RepairTest.ATornTwinRunsOnUntilTheVerdictSinceTheOtherMayBeDeadAndUnreported`.
