# N715: a change of a large plant holds up all decisions

Adding one device [held decisions up](../many-agents.md#tables) for 335 and 542 ms with 4,000 agents. A passive campus also [chooses its probes again](n1180-n1185-the-campus.md).

**Cause.** The entry has the whole layout. The thread that applies the log builds a new `Plant` from it, and what follows from that.

**Fix.** The entry holds an edit, every controller builds the plant ahead, and a change that only adds keeps all bookings and tables. [Plant edits](../plant-edits.md) has the design and the figures.
Other changes book again only the grants on the parts that differ, but still send every agent a whole table.

**Tests.** `ControllersOfManyAgents.N715*`, `AddedParts.N715*` and `AlteredParts.N715*`.

## An earlier step: the probes

Most of the time on a passive plant went into choosing the probes, which each controller did as it applied the entry.

**Fix.** The controller that gets the change chooses them on the API's background thread, and sends them to the others before it proposes the change. Each process remembers the last eight choices, by a digest of the layout.
One that has missed the message, or that starts, chooses them as before. The message waits for feature version 5.

**Measured** with three controllers on a busy machine, and no agents or chains. One device was added three times, while a follower answered one read after another.

| Passive plant | Longest read before, s | Now |
|---|---|---|
| A campus of 1,000 edge nodes | 0.21 to 0.30 | 0.07 to 0.12 |
| Ten times the steelworks | 8.0 to 8.7 | 0.16 to 0.19 |

**Not chosen.** Probes in the entry could not be missed, but would be a stored field for something that follows from the plant. They are in the entry now, since a restart needs them too.
