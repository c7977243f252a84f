# N276: a join ran on a torn grant's inputs, and a standby never started

**Found by** the simulation (seed 80006139 of a3bfc72d).

**How it showed.** An attached graph with `min_inputs` had run on one of its four cameras. When the others came back it got a new grant and a new standby. The standby stayed `installing` for good,
and the torn grant kept its room.

**Cause.** The standby shared the join's slots with the torn grant. They get one turn, and the older grant asked first, so the stage ran on one camera. That result crossed the link once,
marked as lacking inputs, and a grant whose results are worse than an older one's does not start.

**Fix.** Of the grants that share a join's slots, one that lacks an input comes last. The stage then also gets all the inputs that have come.

**Test.** `AJoinThatTwoGrantsShareRunsOnTheInputsOfTheWholeOne` in `agent_test`, and the seed passes.

**What is left.** If the torn grant has earlier slots on the same node, it still has the turn. I have not seen that keep a grant from starting. `TornAndWhole.N276*` is expected to fail.
