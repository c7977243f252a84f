# N97: an agent could change the counts of other nodes' sinks

An independent tester that is a model found it. With the certificate of an edge node it reported a million lost cycles for a chain that never touched that node.

**Cause.** A controller took every row of a tally.

**Fix.** It takes a new row only if the row's sink is cabled to one of the agent's nodes, and the chain ends at such a device or has since the agent's last tally.

**Tests.** `OwnRows` in `delivery_test`, and `test_an_agent_counts_only_for_its_own_sinks`.

**Cost.** Rows that no controller has are dropped if the ledger knows nothing of them, as after a restore onto empty disks. So are the cycles of a trial at another sink, if the
trial is cut short and the chain has yet another sink before the next tally. An agent that has once been a chain's sink keeps its say in that row.
