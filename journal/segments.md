# Segments: one planner and one ledger for both kinds of switch

**The problem.** Every switch had to run our agent and store whole pictures, which no real switch can. Across ordinary switches a grant must be a rate and
a share of each queue ([the manual](../docs/switches.md)). The planner has 9,000 lines and the ledger as many, and all of them assumed one link for each hop.
[queue-bound](queue-bound.md) has the rule for the queues and its figures. This page has how segments were fitted in.

## What a segment is in memory

| Option | Why, or why not |
|---|---|
| One `Hop` with a list of links, as in JSON | Everything that asks which parts a grant uses would change: health, repairs, exposure, drains, what-ifs. Not built. |
| A virtual link for each pair of agents | A campus has a thousand servers and tens of thousands of devices. Not built. |
| **One `Hop` for each link, marked as paced** | Only the code that books or times a hop knows about it. The reader and the writer join and split them. |

Repairs, standbys, drains and `what-if` then worked with no change. The placer needed five lines, since a segment holds no slots and is only a time
that passes. The proof needed no new arithmetic: a segment is a job of its sending time, then the stall as its jitter, then one chance at the end of the run.

On plants with agents everywhere, `schedule` gave the same grants as 0.4.0 on three workloads. Planning the steelworks first took 5% more
instructions, mostly in two wrappers around the router's innermost calls. With those behind one flag it takes 3.3% more than 0.4.0, of which about one point is other work of this release.

## Who may share a pacer

A fallback that is booked in full loads its camera's cable twice. These rules were considered for letting it replace its twin instead:

| Rule | Fault |
|---|---|
| Work out from `covers` which segment a fallback replaces | Releasing the twin could raise a sum, and the result depended on the order of booking. |
| Take the most of "all grants" and "each fallback" | A promoted fallback is a grant, so it would add to its dead twin, and its promotion could be refused. |
| **Each segment names a `pacer`, and equal ones count once** | None found. One pacer bounds whatever goes through it, so other chains need not trust that only one segment is in use. |

At first any fallback took over its twin's pacers. We then failed every covered part of 60 random plants in `simulate`, and 3 of 2,245 chains lost more than their
`gap_us`, two of them for good. A sender cannot tell which part of a silent segment has failed, so two fallbacks started, and each stopped the other. Now only the
fallback for the edge node at the segment's end takes the pacer. Neither `verify` nor the outside checker had seen this, since both had the same wrong rule.

## Limits that are not resources

A switch's shared memory, and an agent's [`carry_mbps`](carry-limit.md), are shared by grants that have no link or lane in common. Two places assumed that
only a common resource puts one grant in another's way. After the loss of a server room, 3 chains stayed displaced for ever, since the repair that they
needed to take back was not listed. Reading for the same assumption found a changeover that overloaded an agent. `model/rivals` now answers that question.

## Hosted devices

A stage of no length on the host would have needed no change to the router, but a job of zero slots means "may not run here" throughout the planner. So the host and the
stretch are chosen first, and the router plans from host to host. A standby repeats its twin's stretch exactly. With exponential jitter the twin could spend
nearly all of the chain's risk there, so the standby could not be proven. Each of them now plans with half.
A mended graph keeps its old stretches, whichever were chosen. The planner at first judged it by the chosen ones, so it left a link unprotected without saying so. Both checkers found that on a random plant.

We planned 1,600 small random chains with loose deadlines, each alone on a random plant with large buffers. 32 were refused at first, nearly all standbys of hosted cameras. 8 are now, all graphs with
protection or a standby, and 5 of those are refused with agents on every switch too.

## The simulator

It plays single packets through pacers and finite queues. Each sender starts a whole window ahead, stalls at a random frame and bursts again. On random plants the longest stay in
a queue comes to 99.97% of its bound, and never passes it. So the bound is tight for some ports, and the simulator can reach it. The controls in `test_passive_switches` lose
more than half their packets without pacing, and some with too small a memory.

## Left for the agents

- **`gap_us` across a segment assumes** that a keep-alive queues for at most 4 ms ([ways](ways.md#the-gap-across-a-way)). An agent would make that unconditional for its own segment by counting a silence from the last keep-alive's sending.
- **Freed room** and the senders' side are in [pacing](pacing.md).

Pinned paths and the booking of keep-alives came next, and have [a page of their own](ways.md).

## The rules in 0.7.0

### Moves, graphs and protection

- A message forks only at an agent, so its sender sends it once for each receiver. A standby, a second copy and the two grants of a move each take their own rate too.
- A fallback starts at an agent, and its segments are booked in full, since no switch can share out [a reserve](../docs/protection.md#the-reserve). Lanes are shared as usual.
  The fallback for an edge node takes over the pacer of the segment that leads to that node, if the chain is a simulated line. An attached chain or a graph books both.
  On the links that those two have in common, it costs only what it needs beyond that segment.
- A hosted device has one host for all of a chain's grants, and a hosted camera sends each frame once. Its stretch and its host are therefore `exposed`. A repair
  may take the device to another of its hosts. So may a drain or a new spec, which pass from one host to the other between two frames. The program on the new host gets no frame before that, and is `untested` until it answers. A new spec goes back if it fails, but a drain does not.
- A hosted camera sends one picture after the other, so an attached chain moves to an earlier phase only by as much as its picture leaves of the period. A put with an earlier `release_us` than that gets `no_room`, and is told how far it can go. With `interrupt` it is admitted, and loses a few frames. The same holds for a new period, and for a put that leaves too little time before the phase of its chain's timed change.
- Keep-alives that queue for more than 8 ms start a way's fallbacks, as if it had failed. So their wait never delays the sender in noticing a silence. [A gap](../docs/protection.md#the-gap) allows 4 ms for the queues of news that has to be passed on.
