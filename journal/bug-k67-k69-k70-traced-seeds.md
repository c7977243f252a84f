# K67, K69, K70 and seed 71005940: traced, and not mended

**Found by** the simulation, on 0.3.0. The seeds repeat only there, and no check was changed for them.

## K67: 51 cycles counted as lost (seed 40007658)

The old spec went on until its source switched, and the count is wrong. After a restart of all controllers the leader still went by the log's time, 3 s behind. Its followers had the time from the agents'
vote, and served them 70 ms before the leader took it over. A change's trial passed in that moment. The ledger believes a source's instant only up to a second past its
own time, so the new spec was due two seconds before it began.

Since [N64](bug-n64-plant-time-goes-back.md) such a leader goes by the wall clocks, which closes the gap where two of them have kept time. Otherwise it remains. A leader
that is not sure of the time should put off the agents' reports.

## K69: a chain on a healthy path was displaced (seed 40005400)

The check lacks a reason here. Two controllers restarted, and a handshake took 0.4 s. The third was then cut off from the agents. One agent still stood in line at both
others after 0.9 s, so it was rightly called unreachable, and a new chain whose grant had yet to start there was displaced. The check knows only of agents that a fault has cut off.

## K70: one cycle more than `gap_us` (seed 40013758)

An edge node died. Another chain's fallback, of a lower rank since it avoids only a link, wanted the same slot of one link. Its frame was served first within the tick, and the frame
that the reserve was kept for was refused. The higher rank's claim had lapsed, as its frame of the cycle before fell in the gap and was never sent.

A longer claim would cover this seed, but not a fallback's very first frame. The claim would have to travel ahead of the frames.

## Seed 71005940: 23 cycles counted as lost

One camera's agent was cut off before it heard when a graph's trial begins, so the two cameras ran two specs for a second. That is what is left of K10. A sink
that heard a good result in each of those periods still had them counted as lost, under the old spec.
