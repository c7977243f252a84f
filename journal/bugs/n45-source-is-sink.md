# N45: a graph was revoked if its sink was also a spare source

**Found by** an independent tester that is a model.

**How it showed.** The node of a robot's stage died. The rest could have run on another node, and served the robot, but the graph was
revoked.

**Cause.** `without` lists nodes and not roles. The planner found the grant, and its own check took the listed robot for a lost sink.

**Fix.** A listed device that is also a source counts as served if a hop brings it the result.

**Tests.** `Order.AGraphRunsOnWithoutTheSourceThatIsAlsoItsSink`.

**Cost and limits.** `verify` of 0.3.0 rejects a ledger with such a grant.
