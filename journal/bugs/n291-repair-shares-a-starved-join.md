# N291: a graph's repair shared a join that lacked an input, and never started

**Found by** an independent tester that is a model. It came with the fix of [N218](n216-n217-n218-trials-of-graphs.md).

**How it showed.** One stage's program died in a protected graph whose join could spare it. The repair stayed `installing` for good, and every result lacked that camera. A fallback that shared the join's turn was not heard either (N293).

**Cause.** The repair shared the join's turn with the old grant, which asked first. So the repair's results lacked the input too, and were taken to be worse than the fallback's.
[N276](n276-shared-join.md)'s fix saw only inputs that a grant has no hop for. The reverse went wrong as well: a drain to a model that only skips passed, on the old grant's whole output.

**Fix.** Of the grants that share a join's slots, the one with the most inputs at hand has the turn. And a grant is judged by what its own joins have lacked, whoever's output it carries.

**Tests.** `AJoinThatTwoGrantsShareRunsOnTheInputsThatHaveComeOnEither` and `WayBack.ADrainDoesNotHandASharedJoinToAModelThatOnlySkips` in `agent_test`.

**Limit.** If the old grant has earlier slots on the join's node, it has the turn until the repair has started.
