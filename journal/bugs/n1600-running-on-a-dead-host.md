# N1600: a chain said `running` on a dead server, without `unheard`

**Found by** an independent tester, which is a model.

**It showed** when three of five servers on a passive switch died together. Both witnesses of the middle one died with it, so it was only `unheard`.

**Cause.** A status said `unheard` only if every node of the grant was so. The hosted devices were `healthy`, through a host that was not on the path.

**Fix.** Only nodes with agents count.

**Test.** `AChainOnAServerThatDiesWithBothItsWitnessesSaysUnheard` in `tests/simulation/one_switch_test.cpp`.

**Cost.** The chain keeps its grant, as promise 6 allows, and is not repaired. That would need the surviving agents to probe a server that they do not watch, which was not built.
