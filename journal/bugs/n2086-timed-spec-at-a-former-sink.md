# N2086: a timed spec found an old state at a former sink

**Found by** an independent tester, which is a model.

**How it showed.** After a timed change was set, a put took the tracker to another sink, where it began anew. At the time it came back, and went on from the state that it had left, untold.

**Cause.** The timed spec had inherited the state's identity when it was set. The ledger ended the states of former sinks only for specs that it had no more.

**Fix.** While the chain runs without a sink, its timed spec has new identities for that sink's states.

**Test.** `TimedStates.N2086*`.
