# N286: forecasts took a switch without cables for dead

**Found by** an independent tester that is a model.

**How it showed.** A cell's switch lost its only uplink. `what-if` and `schedule` revoked the chain between two of its own devices, which really lost no cycle.

**Cause.** The judge holds a node to its best link, and the links to its own devices count. The rehearsal looked only at links to other agents.

**Fix.** The rehearsal counts all of a node's links. It assumes, as before, that the agent still reaches the controllers.

**Test.** `test_planning.test_a_switch_that_loses_only_its_cables_keeps_its_own_devices_chains`.
