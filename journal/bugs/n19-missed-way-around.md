# N19: a timed or new chain missed a way around that the plant gained

**Found by** an independent tester (a model).

**How it showed.** A chain that was to be protected at a set time, or was admitted while a plant change waited, never got a fallback on the new node. Its status lacked nothing.

**Cause.** The change listed new ways only for each chain's present spec, and before its wait.

**Fix.** It lists them for each grant, and the ledger works them out itself for the chains that have changed since (`ledger/ways_around.cpp`). A timed change with a new way
is planned again before its time. A twin inherits its grant's marks. All of that begins with feature version 3, whose rise looks at every chain.

**Tests.** `PlantChange.GivesAWayAroundToChainsThatAreTimedOrNew`, `Mending.AChainGetsTheProtectionThatItAskedFor`.

**Cost.** A plant change looks at every chain's revision on the thread that applies the log. New fields in `SetPlant`.
