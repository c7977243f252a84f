# N42: a request took the memory that a displaced chain waited for

**Found by** an independent tester that is a model.

**How it showed.** A node with idle lanes had too little memory left for priority 9, because a put had been admitted there while that chain
was displaced.

**Cause.** The estimate of scarcity looked at lanes alone.

**Fix.** While a chain that needs memory has no place, every node that it may run on is contested. So it is for any chain that has found
none when its path is `down`, which covers cables, processes and long gaps. A chain whose source or sink is silent claims nothing this way.

**Tests.** `Order.ARequestWaitsForAChainThatLacksMemoryBesideIdleLanes`.

**Cost and limits.** Claiming every node for every displaced chain held up requests in roomy, distant areas, which a test forbids. More
requests wait during a failure: until each chain has a place, or about a second if one finds none. The rule waits for feature version 3.
