# N146: a new cluster beside running agents counted nothing

**Found by** an independent tester that is a model.

**How it showed.** After `init --plant` beside agents that ran on, an attached chain got no result, and nothing was counted, until the new plant time passed the old.

**Cause.** Plant time, generations and grant ids all begin again in a new cluster, and the agents still held the old ones. They did not know which cluster those were from.

**Fix.** An agent learns the cluster's id with its table, and names it in its heartbeats. A controller of another cluster believes none of its words. If the agent
subscribes, and that controller has a majority, it tells the agent to start afresh, as in [N175](n175-spare-counted-again.md). So no part of the agent needs to know what to forget.

**Tests.** `Feeds.AnAgentOfAnotherClusterIsNotBelievedAndGetsNoTable`, `tests/e2e/test_fresh_starts.py`.
The earlier test of this bug asked for plant time to go on. It was replaced by one of what users see, since a new cluster's time still begins at zero.

**Cost.** New fields in `Welcome`, `Heartbeat` and the controllers' notes.
