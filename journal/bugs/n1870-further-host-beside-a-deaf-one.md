# N1870: a further host served a device beside one that could not hear of it

**Found by** an independent tester, which is a model.

**How it showed.** A device's only host lost its management cable. The operator added a second, and after a drain or a repair both told the PLC of every cycle. Two testers found it.

**Cause.** [The pact](../host-pact.md) binds only hosts that know of each other. We had written that down as an assumption.

**Fix.** A device of an attached chain gets a further host only while each present one is heard or has failed. The leader also waits for a heartbeat from each after the request, since the ledger learns of a cut only after a lease.

**Test.** `NewRoles.N1870*`.

**Left.** A cable that is pulled between that heartbeat and the new table, which is about 0.1 s. And a host that had failed, and returns with its grants to the plant's network but not to the controllers. A dead host must stay replaceable.
