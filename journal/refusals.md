# A refusal has to be true

"Impossible" tells an engineer to change the chain, and "no room" to buy hardware. Both cost money if they are wrong.

## Impossible

The first planner said so when its quickest route failed on an empty plant. That is right on the steelworks, where all
links are alike. Then we wrote an exact solver for the tests: while the deadline is within the period, the grant that takes
everything free is legal and best, so trying it on every path and phase settles the question. On random plants with mixed
jitter, the planner called about one chain in thirteen impossible at its least deadline, once offering 2,541 µs where
1,529 would do. The router's estimate of pooled jitter ranks routes well enough for cost, but not for a verdict.

Tuning the estimate could never have made it a proof. So the scout carries each way's whole distribution of delay, and
drops a way only if another is earlier at every risk. It lets every hop serve in every slot, so no grant can beat it.

| Version | Chains missed at their least deadline |
|---|---|
| The router alone (a7849c5) | 32 in the first 546 plants |
| With the scout | 6 of 1,567 |
| And a second try with stages on different nodes, whose chances otherwise compete for one lane; and finer tails | 0 of 7,968 |

The scout takes a hundred microseconds or more, so it runs only after the quick routes have failed. With fine slots and
no independence it ran out of work, and 1,125 of 1,909 refusals became `search_gave_up`. A coarse first pass that errs
towards "possible" brought that to 11. When neither pass ends, the refusal says that the search gave up.

On loaded plants the planner is not exact: 118 of 67,574 chains that fitted were refused, none as impossible.

## No room

The first version named the scarcest hop of the route that an empty plant would give. That route's node is any node, and
since nodes are filled one by one it was often full while its neighbours were idle: with the backbone as the bottleneck,
refusals blamed compute. Now the best node of the district stands in, and all 665 refusals there name a backbone link.

## The deadline on offer

How late the closest try came is only a guess, because another deadline gives another ladder and route. For standby pairs a
random test found offers that were then refused. So an offer is confirmed by planning the whole request with it.

## Bounded work

A clock would make replays differ, so searches count their work. Half is kept for the quickest routes, or tidy tries could
use it all. Six times the allowance admitted no more chains on the ring or on a jittery steelworks, and took the slowest
refusal from 6 to 31 ms. On inputs made to hurt (20,000 slots, eight stages, a standby, 3,000 switches in a line), the slowest
call took about 0.1 s on a busy machine, since a refusal asks up to six questions.

The allowance was at first the same for every chain. End to end along 50 switches with 25 µs slots, the planner then gave up
at 74 ms where 42 ms could be proven, and along 200 switches at 446 ms where 155 ms could. It now grows with the shortest way
from source to sink, and both are settled, in up to 62 ms of planning. Along 3,000 switches it still often gives up.

## No room, for a second

One live load in four refused 3 of the 3,000 reference chains, which `schedule` admits. We suspected the racing planners,
or the order in which they finish. Both guesses were wrong: 240 shuffled loads in one process and 72 live loads with two
agents refused nothing. The record of the bad load had the answer. It ran on a busy host with 524 agents, and 453 of its
first 6,000 revisions were displacements by false alarms. The three chains had the largest frames of the two busiest
cells. An alarm closes a link and gives each chain on it a second grant, so the cell's other uplink is briefly full.

A request already waited if *only* a doubted part could carry it. Now it also waits, up to the same 1.2 s, if it finds no room
within 1.2 s of an alarm in the zone of its source or sink. Waiting on any alarm in the plant would be simpler, but would make
every refusal on a large, full plant slow. The first version failed its test: the leader plans a lost race again on the
spot, and logged that refusal itself. It now hands such a request back to the controller that holds it.
