# N2081: a PLC that is cabled to its tracker's server lost the state with that machine

**Found by** an independent tester, which is a model.

**How it showed.** The chain was admitted with no copy, and one loss of power ended its state.

**Cause.** Such a device has no `host`, but lives in that server's agent. The guard of [N1331](n1331-both-copies-on-one-machine.md) read only `host`.

**Fix.** The guard goes by the machine whose agent keeps the state, and by whether the stage may run there. With a cable to a second server the chain gets a copy. Otherwise it is refused.

**A wrong guess.** We first gave every such chain a copy. But an edge node forwards nothing, so no other machine has a way to that PLC.

**Tests.** `CabledPlc.N2081*`.

**Cost.** A new chain with state cannot end at a device whose only cable leads to a server. Those that run already go on.
