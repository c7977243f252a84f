# N2380: controllers that had just restarted took a spare beside a host that still served

**Found by** an independent tester, which is a model, in the first form of [the lease](../device-lease.md).

**How it showed.** A host had no management cable, and a spare called while all controllers restarted. In 2 of 5 tries the PLC was served twice for 0.4 to 0.8 s.

**Cause.** A controller that had yet to hear any neighbour took that for the first agent's silence.

**Fix.** For 0.5 s after it has started or stalled, a controller lets no new process take a node at another address, unless it has heard that node's agent since.

**Cost.** An agent that has restarted with the controllers, and has no fixed port, gets its table up to 0.5 s later. On a busy machine a line of three servers had results 1.3 to 1.4 s after such a restart, against 0.9 to 1.0 s in 0.6.0.

**Not chosen.** A wait for the whole 0.9 s would need no word of the neighbours. But the roll call waits only that long, so in a cold start the waiting hosts could be judged `failed`.

**Tests.** `SpareHost.N2380*`. The tester's two scenes now serve nothing twice in 12 tries.
