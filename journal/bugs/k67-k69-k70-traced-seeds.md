# K67, K69, K70 and seed 71005940

**Found by** the simulation, on 0.3.0. The seeds repeat only there, and no check was changed for them.

## K67: 51 cycles counted as lost (seed 40007658)

The old spec went on until its source switched, and the count is wrong. After a restart of all controllers the leader still went by the log's time, 3 s behind. Its followers had the time from the agents'
vote, and served them 70 ms before the leader took it over. A change's trial passed in that moment. The ledger believes a source's instant only up to a second past its
own time, so the new spec was due two seconds before it began.

Since [N64](n64-plant-time-goes-back.md) such a leader goes by the wall clocks, which closes the gap where two of them have kept time. For the rest, the ledger now ignores the
report of a passed trial whose first release is more than a second ahead of its own time. The controller that passed it on has checked that release against the agents' time, so it is the ledger
that is behind, and the source repeats its report. The test is `ATrialDoesNotPassWhileTheLedgersTimeIsBehind` in `ledger_test`.

## K69: a chain on a healthy path was displaced (seed 40005400)

The check lacks a reason here. Two controllers restarted, and a handshake took 0.4 s. The third was then cut off from the agents. One agent still stood in line at both
others after 0.9 s, so it was rightly called unreachable, and a new chain whose grant had yet to start there was displaced. The check knows only of agents that a fault has cut off.

It is **open**. The leader cannot tell an agent that stands in line from one that is cut off, and waiting longer for either would use up the two seconds of a chain that has yet to start.
`IsExpectedToFailToAwaitAgentsThatStandInLineForSlowHandshakes` in `health_test` shows the verdict.

## K70: one cycle more than `gap_us` (seed 40013758)

An edge node died. Another chain's fallback, of a lower rank since it avoids only a link, wanted the same slot of one link. Its frame was served first within the tick, and the frame
that the reserve was kept for was refused. The higher rank's claim had lapsed, as its frame of the cycle before fell in the gap and was never sent.

A longer claim would cover this seed, but not a fallback's very first frame. The claim would have to travel ahead of the frames.

It is **open, and has no test**. I set two such fallbacks against each other in `agent_test`'s rig: on the first link and on a later one, with 20 pairs of phase and instant, up to six periods of slack
and up to 14 ms of delay. The higher rank lost no more cycles than it did alone, so that scene lacks something that the seed had.
Nor did it in 1,536 more scenes in which they share a node of one lane, and the lower rank's frame leaves up to 8 ms earlier. `K40AFalseSwitch…` shows the same refusal with another cause.

## Seed 71005940: 23 cycles counted as lost

One camera's agent was cut off before it heard when a graph's trial begins, so the two cameras ran two specs for a second. That is what is left of K10. A sink
that heard a good result in each of those periods still had them counted as lost, under the old spec.

## In 0.5.0

K70 is mended by [claims that travel ahead of the frames](../reserve-claims.md). `Reserve.IsKeptForAFallbackWhoseFirstFrameHasYetToCome` uses real frames, which take their slots at the start and not at the end.
K69's chain now stays `admitted`, and names the agent that it waits for.

K69 itself is mended. The leader cannot see the line at another controller, but it does see the agents that come out of it. So when an agent returns, those that fell silent with it, within a heartbeat and on the
same controller, get one more lease before they are called unreachable. Each agent returns once, so the wait ends. It holds up no verdict on a link or a dead node, only the move of a chain that has yet to start.
The test is `Verdicts.AgentsThatStandInLineForSlowHandshakesAreAwaited`. An agent that is first in a line that takes over 0.9 s still looks like one that is cut off, and nothing can tell the two apart.
