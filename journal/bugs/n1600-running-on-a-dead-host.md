# N1600: a chain said `running` on a dead server

**Found by** an independent tester, which is a model.

**It showed** when three of five servers on a passive switch died together. Both witnesses of the middle one died with it, so it was only `unheard`.

**Causes.** A status said `unheard` only if every node of the grant was so, and the hosted devices were `healthy` through another host. And since most of the plant fell silent, the node was not judged by the paths to it.

**Fix.** Only nodes with agents count for `unheard`. The controllers are no island for a node if two agents that they hear exchange keep-alives across its passive switch, so it fails with its witnesses, and the chain is repaired.

**Tests.** `AChainLeavesAServerThatDiesWithBothItsWitnesses` in `tests/simulation/one_switch_test.cpp` failed before the second fix. The test after it has the same servers lose only the controllers.

**Guessed wrongly.** The first form asked only that another agent on the switch is heard ([N1821](n1821-one-heard-server.md)).

**Cost.** A server that loses only the controllers while both its witnesses die counts as failed, as it does when fewer fall silent.

## If only one server is left

A chain beyond that server's two witnesses still said `unheard`, since no two agents were left to show that the switch works.

**Fix.** A host's pings show it too (`is_of_the_last_host` in `health/judge.cpp`). They count if no keep-alive at all arrives there, so its clock is not at fault, and if they were answered well after those stopped, so its cable is not.
When a cable comes back, a ping may cross it first. So they do not count within 0.3 s of the end of any silence.

**Tests.** `AChainGoesToTheOnlyServerThatIsLeft`, and `NorDoesAHostThatIsHeardAlone…` for the faults of N1821.

**Cost.** If all other servers lose the controllers, and a firewall of this one drops keep-alives but not pings, the others count as failed.

**What nobody can know.** A last server that pings no device cannot tell the others' death from a cut of its own cable. The chain then keeps its grant and says `unheard`, as promise 6 asks when most of a plant falls silent.
