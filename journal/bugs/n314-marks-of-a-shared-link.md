# N314: a drain that moved only a join's model handed it to a broken copy

**Found by** an independent tester that is a model. The fix of [N218](n216-n217-n218-trials-of-graphs.md) had missed it, since its test ran in one agent.

**How it showed.** Only the model's node was drained. Its other copy failed every frame. The drain exited 0, and every later result lacked that input.

**Cause.** Both grants shared the join and the link after it. The result crossed once, and the later grant's copy took the earlier one's marks with its bytes.

**Fix.** The parcel that names the earlier grant carries its own marks, in a byte that release 0.3.0 ignores there. A skip, which has no bytes, crosses for each grant.

**Test.** `AGrantThatLacksAnInputDoesNotStartOnTheResultsThatItShares` in `agent_test`.

**Partly open again during the work on 0.5.0.** A broken copy of the model is caught by its checklist. But a checklist has no entry for one input of a join, so a new path that loses that input took over,
and that test [was deleted](../changed-tests-of-the-agents.md). This was found by reading. The test, put back unchanged, failed, and so did a whole drain in `DrainToALossyPath.WaitsUntilThatBringsTheInput`.

**The second fix.** A message's label says which inputs of joins its own grant has brought, and which it has lost. For the checklist and for `Started`, a move's word counts as lost
if it has lost an input that an older grant has brought to that sink within a trial's length. Repairs are exempt. The two sets add two bytes to a parcel of a line or a small graph.

| Option that was not built | Why not |
|---|---|
| A checklist entry for each input | A move that keeps its programs' nodes has an empty checklist, and starts on one word. |
| Wait for a result that has lost nothing | A camera that has gone would hold up the drain for good. |
| Use the result's `Lineage` | It follows the bytes, so a grant that shares a join would pass on the other's inputs. |
