# N321: a sink stopped counting for good after a timed switch

**Found by** the simulation: seed 91002408, in which a sink counted 141 of 247 cycles.

**How it showed.** A chain switched at its set time onto a node that had just died, and lost that grant. Its sink's agent then changed its controller. The chain was repaired and ran, but its counts never grew again.

**Cause.** The sink had been told of the [awaited duty](n71-unready-switch-uncounted.md). A new table has the chains that have a grant or a duty at the agent's nodes, and this one had neither.
So the sink ended its log, and took the news of the real duty for a repeat.

**Fix.** The ledger keeps an index of the chains with an awaited duty, and tables include them. It decides nothing new. A sink also takes up a duty again that only a table's silence had ended, since a controller of 0.3.0 tells of no awaited duty.

**Tests.** `Feeds.ATableHasTheDutyOfASpecThatIsDueAndHasNoGrant` in `feed_test`, and `AwaitedDuty.*` in `agent_test`. Both fail without the fix. The seed passes.

**What is left.** After such a table from 0.3.0, the outage up to the repair is not counted.

**A wrong guess.** The run has skewed clocks, which had nothing to do with it.
