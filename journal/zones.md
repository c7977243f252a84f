# Zones, and gaps within a watchdog

A model that did not write the feature put this page together from its commits (d77dcf0c, 076854fd, fd2f51c5, 6f955188 and 49b95e4d). The numbers of the options that lost were not kept.
[The planner's page](../docs/internals/planner.md#standbys) has the rules.

## The problem

Protection covered one part at a time, but a server room fails as a whole. And `gap_us` charged a tick for each agent on the way, so a loop three switches from its server
could not have a `survival_us` of 30 ms, a PLC's usual watchdog.

## A zone is one more part

A zone has a number among the parts, so `covers`, `exposed` and the reserve need no second mechanism, and rooms share their reserve as nodes do. The number is a hash of the name,
which stays the same through changes of the plant. A zone's fallback also lists the zone's nodes, so agents start it as they start any other, and need not know of zones.

## Shorter gaps

- Real frames wait for no tick, so they are no longer charged one.
- Simulated frames do wait. For a chain that wants a short gap, the keeping node sends those again that the wait has cost.
- Where that is not enough, the agents on the chain's links send pulses between their keep-alives. Only those links pay for them.

## What went wrong

- A first grant took the phase that suited its own room. On a live cluster, one in twenty of the chains that asked for zone protection was refused for that, though another phase had room. Other phases are now tried.
- A node that goes deaf misses its neighbours one by one, up to a tick apart. Its notice for the first started fallbacks around a live switch, which took the reserve from those around the deaf node. Such a node now waits until it hears another neighbour.

## The cost

With `bench/planner/spare_rooms.py` and seed 1, a plant whose chains all ask for `zone` holds 45% of its unprotected load with two rooms, 66% with three and 64% with four. The ideals are 50, 67 and 75%.
`bench/zone_outage.py` measures the gaps.

## The rules in 0.7.0

### Standbys

A standby has its twin's phase and shares no edge node with it. It shares only the links and switches that it cannot avoid
in the topology. A part that is merely full, slow or unhealthy counts as avoidable, so the standby is refused rather than
put on its twin's path. For a new pair, up to eight first grants are tried, to find one that leaves a way for the second.
On a ring not every way around can be taken at once. So a pair that still shares such a part is refused only if the empty plant has a pair that shares none.
A standby that a repair makes, or that is supplied for a new chain, is marked instead, and the two move apart when they can.

A standby is first searched for outside the twin's zones, then only off the edge nodes of the zones in which the twin computes, and then anywhere.
A zone that holds a device's host is not avoided, since both grants fail with it.

### Fallbacks and short gaps

A zone has a number among the parts (`model/plant.h`), so `covers`, `exposed` and the reserve treat it as one more part. That number is no index into any table.
A zone's fallback is searched for with all of its nodes banned, first in the reserve that is there. It also covers the twin's nodes in the zone and the links into them,
by which agents start it. One fallback is tried first for the zone of a job and all the zones that the twin only passes through.

A chain that wants a short gap is planned with the quickest tick. Its first grant gives up more of the deadline, step by step, until the gap is short enough.
It then gets the slowest tick that keeps that gap. A repair that is planned without its protection keeps the quickest.
