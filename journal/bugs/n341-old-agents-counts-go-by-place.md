# N341: during an upgrade, a new order of a graph's sinks gave one's counts to the other

**Found by** an independent tester that is a model. It came with the fix of N77, and was never in a release.

**How it showed.** One PLC's agent was upgraded and the other's was not. A put swapped the sinks. The second PLC fell from 204 cycles to 0, and the first got both.

**Cause.** A row of 0.3.0 names only a place in the spec. It was taken to be older than all rows that name their sink, but an old agent goes on counting.

**Fix.** A read knows the nodes of the process that counted each row. If the row would go to a sink that cannot have lived there, it goes to the one that can,
if the two swapped places before that one's agent was upgraded.

**Test.** `Rows.ASinkWhoseAgentIsNotYetUpgradedKeepsItsCountsInAnotherOrder`.

**Not chosen.** Naming the rows as they come in would count them twice beside a controller of 0.3.0. Going by the process always would move counts that 0.3.0 has shown already.

**Wrong guess.** At first that also held after a sink was taken out, and gave its counts to its neighbour in the same agent, on top of that one's own.

**N354.** The first fix asked only whether the other sink had changed its place. Its retester replaced a PLC under 0.3.0 and swapped the sinks after the upgrade, and counts moved that
had stood still. `Rows.AnotherOrderAfterTheUpgradeMovesNoEarlierCounts` shows that.

**What is left.** Two sinks in one agent of 0.3.0 are still told apart only by their places, as that release does. So are those of a graph that has had more sinks.
Any other new order during the upgrade still moves counts, and so does swapping the two back after it.

**In 0.5.0.** It has ended: after [the conversion](../converter.md) no agent of 0.3.0 counts beside newer ones. The guess for that case is deleted, with its test.
