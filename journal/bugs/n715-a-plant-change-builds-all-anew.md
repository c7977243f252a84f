# N715: a change of a large plant holds up all decisions

Adding one device [held decisions up](../many-agents.md#tables) for 335 and 542 ms with 4,000 agents. A passive campus also [chooses its probes again](n1180-n1185-the-campus.md).

**Cause.** The entry has the whole layout. The thread that applies the log builds a new `Plant` from it, and what follows from that.

**Open.** The marked test is `ControllersOfManyAgents.TheEntryThatAddsOneDeviceBuildsNothingForEachAgent`. It counts memory in place of time: that entry fills 1.16 MB with 4,000 agents, and the test allows 128 kB.
It has no chains, no connected agents and no passive switches, so it shows only the first part of the work.
