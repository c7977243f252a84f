# N1512: a running graph's camera could be removed

An independent tester, which is a model, found it.

**How it showed.** While a graph lacked a sink, the camera that fed only that sink was removed. The ledger failed `verify`, and the next repair revoked the graph.

**Cause.** The check went by a grant's hops and its `without`, and that camera was in neither.

**Fix.** Every end of every spec must stay, by [the rule for new plants](../plant-check.md).

**Test.** `PlantCheck.N1512*`.

**Cost.** None beyond that of the rule.

**What is left.** A graph that 0.5.0 has left like that keeps its grant at the upgrade, since taking it would stop the sinks that work. Put the camera back, or put a spec without it.
