# N314: a drain that moved only a join's model handed it to a broken copy

**Found by** an independent tester that is a model. The fix of [N218](n216-n217-n218-trials-of-graphs.md) had missed it, since its test ran in one agent.

**How it showed.** Only the model's node was drained. Its other copy failed every frame. The drain exited 0, and every later result lacked that input.

**Cause.** Both grants shared the join and the link after it. The result crossed once, and the later grant's copy took the earlier one's marks with its bytes.

**Fix.** The parcel that names the earlier grant carries its own marks, in a byte that release 0.3.0 ignores there. A skip, which has no bytes, crosses for each grant.

**Test.** `AGrantThatLacksAnInputDoesNotStartOnTheResultsThatItShares` in `agent_test`.

**Partly open again in 0.5.0.** A broken copy of the model is caught by its checklist. But a checklist has no entry for one input of a join, so a new path that loses that input now takes over,
and that test [was deleted](../changed-tests-of-the-agents.md). This was found by reading, and not reproduced.
