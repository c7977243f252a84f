# N180: one overrun at a cold start kept a new chain from running

An independent tester that is a model found it. It came with the fix of N65. A model that skips unless it finds a defect overran its first turn, and its chain stayed `admitted`.

**Cause.** After a stage had failed, no number of skips proved a first grant, since they might all be the camera's.

**Fix.** A skip by the sink's last stage shows that the stages work again.

That left out a stage before the last, which is [N192](n192-cold-start-of-an-earlier-stage.md).

**Test.** `QuietStages.OneThatFailsOnlyAtItsColdStartRuns` in `agent_test`.
