# N182: `up` failed once a dead node had been removed from the plant

**Found by** an independent tester that is a model.

**How it showed.** An edge node's agent died, and the node was removed. `up` then exited with 5, often at every try.

**Cause.** It started the agent with its old list, and the controllers rejected it at once. `up` then failed to tell it to end its cuts, before it had read the plant and dropped it.

**Fix.** Only agents that were already running are told so. A new process has no cut.

**Test.** `test_up_down.test_drops_dead_agents_whose_nodes_have_been_removed`. It removes eight nodes, since one alone is a race.
