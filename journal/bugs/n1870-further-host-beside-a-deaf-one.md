# N1870: a further host served a device beside one that could not hear of it

**Found by** an independent tester, which is a model.

**How it showed.** A device's only host lost its management cable. The operator added a second, and after a drain or a repair both told the PLC of every cycle. Two testers found it.

**Cause.** [The pact](../host-pact.md) binds only hosts that know of each other. We had written that down as an assumption.

**Fix.** A device of an attached chain gets a further host only while each present one is heard or has failed. The leader also waits for a heartbeat from each after the request, since the ledger learns of a cut only after a lease.

**Test.** `NewRoles.N1870*`.

**Two gaps.** A cable can be pulled between that heartbeat and the new table. And a host that had failed can return with its grants to the plant's network, but not to the controllers. So a host now also reads the word of a neighbour that it does not know as a host. If that tells of one of its devices from a later ledger, it keeps the pact with that neighbour, and falls silent until a controller answers. `FurtherHost.N1870*` failed before that.

**Hosts that were never neighbours,** or a new one that has restarted, lack each other's keys. So a host without a controller now [asks its own neighbours](../asking-the-neighbours.md). `DistantHost.N1870Silences*` fails without that.

**The rest.** A host that returned by its cable served until the next answer came, for about 50 ms, and one that could read no agent with a controller went on. We had refused to silence an only host whenever it comes back from a stall or a cut without a controller.
[Its lease](../device-lease.md) now does just that, and has replaced the pact with a neighbour (`DistantHost.N1870*`). What is left is [as in N2052](n2052-later-host-misses-a-restore.md).
