# N1600: a chain said `running` on a dead server

**Found by** an independent tester, which is a model.

**It showed** when three of five servers on a passive switch died together. Both witnesses of the middle one died with it, so it was only `unheard`.

**Causes.** A status said `unheard` only if every node of the grant was so, and the hosted devices were `healthy` through another host. And since most of the plant fell silent, the node was not judged by the paths to it.

**Fix.** Only nodes with agents count for `unheard`. The controllers are no island for a node if two agents that they hear exchange keep-alives across its passive switch, so it fails with its witnesses, and the chain is repaired.

**Tests.** `AChainLeavesAServerThatDiesWithBothItsWitnesses` in `tests/simulation/one_switch_test.cpp` failed before the second fix. The test after it has the same servers lose only the controllers.

**Guessed wrongly.** The first form asked only that another agent on the switch is heard ([N1821](n1821-one-heard-server.md)). So if only one server is left, a chain beyond its two witnesses still says `unheard`.

**Cost.** A server that loses only the controllers while both its witnesses die counts as failed, as it does when fewer fall silent.
