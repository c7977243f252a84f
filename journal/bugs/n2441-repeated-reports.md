# N2441: a slow log got each report many times

**Found by** reading the retries, in search of the next loop like [the relays'](../heartbeats-under-load.md). No collapse was seen from it.

**Cause.** An agent repeats that a repair has started every 100 ms, and its confirmations and checks likewise, until the ledger has them. A controller proposed each repeat.
By arithmetic, a log that is a second late after 3,000 repairs got 30,000 commands for them, which made it later still.

**Fix.** `Feed::propose_once` drops a report while the same one is on its way.

**Test.** `Feeds.N2441*`.
