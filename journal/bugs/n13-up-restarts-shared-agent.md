# N13: `up` restarted a shared agent

**Found by** an independent tester that is a model.

**How it showed.** An unused node was removed from the plant, and `up` was run again. Healthy chains on its agent's other nodes lost cycles.

**Cause.** `up` restarted each agent whose list of nodes had shrunk, though an agent goes on well without a node.

**Fix.** An agent that was running and still has a node is left alone. Its list is cut at the next `up` that has to start it anyway.

**Test.** `test_up_down.test_leaves_an_agent_running_that_lost_one_of_its_nodes`, which also brings the node back.
