# N715: a change of a large plant holds up all decisions

Adding one device [held decisions up](../many-agents.md#tables) for 335 and 542 ms with 4,000 agents. A passive campus also [chooses its probes again](n1180-n1185-the-campus.md).

**Cause.** The entry has the whole layout. The thread that applies the log builds a new `Plant` from it, and what follows from that.

**Open.** The marked test is `ControllersOfManyAgents.TheEntryThatAddsOneDeviceBuildsNothingForEachAgent`. It counts memory in place of time: that entry fills 1.16 MB with 4,000 agents, and the test allows 128 kB.
It has no chains, no connected agents and no passive switches, so it shows only the first part of the work.

## The probes

Most of the time on a passive plant went into choosing the probes, which each controller did as it applied the entry.

**Fix.** The controller that gets the change chooses them on the API's background thread, and sends them to the others before it proposes the change. Each process remembers the last eight choices, by a digest of the layout.
One that has missed the message, or that starts, chooses them as before. The message waits for feature version 5.

**Measured** with three controllers on a busy machine, and no agents or chains. One device was added three times, while a follower answered one read after another.

| Passive plant | Longest read before, s | Now |
|---|---|---|
| A campus of 1,000 edge nodes | 0.21 to 0.30 | 0.07 to 0.12 |
| Ten times the steelworks | 8.0 to 8.7 | 0.16 to 0.19 |

**Tests.** `ControllersOfPassiveSwitches.N715*`.

**Not chosen.** Probes in the entry could not be missed, but would be a stored field for something that follows from the plant.

**What is left.** The rest of the work still grows with the plant and its chains: the new `Plant`, the decider's check of all grants, and on passive switches a new table for every agent. So the marked test stays.
