# Route search

Nodes and links have to be chosen together, for up to eight stages, in about 20 µs, on a plant of 45,000 links as well as
on one of 1,800. Hundreds of parts can close at once just before hundreds of repairs.

## Options

| Option | Why not |
|---|---|
| Two whole shortest-path trees for each chain | Its time grows with the plant, and it serves one stage only. |
| Cached routes between pairs of switches | Stale after every failure, which is when speed matters, and blind to prices. |
| Outward from the source, a layer for each message (chosen) | |

We built only the third. It caches nothing that depends on load or health: just a table of distances for each sink's
switch, made when first needed. So closing a part sets one bit. The search ranks whole bays, the like links from one
switch into one district, by the district's price, and looks at single nodes only in the best three or so.

Time does not add up along a route, since ladders pool the jitter. Instead of weighing time against cost, the score
estimates how many chances the deadline would need on this route, and multiplies the links' cost by that. A tight chain
thus stays near home unless home is dear.

## What made it quicker

The machine was shared, so only large changes could be timed. Means for the site:

| Version | µs |
|---|---|
| First (2a76ef0) | 62 |
| Stop looking once a job is had near the plant's average price; a small toll on each hop | 40 |
| Links numbered in the order of the search; a node's gaps before its link; a queue instead of a heap for the distance tables (a7849c5) | 26 |
| Tables by switch number, no look at the marks while nothing is marked, detours deferred, prefetches for the proof (a2b4a21) | 20 to 25, where the version before it took 32 |

Counted in instructions, a plan on the site is no dearer than one on the steelworks (81,000), apart from the distance
tables. The rest is cache misses. Huge pages gave no gain that we could tell from the noise.

On small streams, `schedule` was to be ten times as quick as H2S with one route. Best run against best run it is 10.7 times;
by medians on the busy machine it was 6.5 and 9.1 times in two series. Its 350 million instructions are 38% planning, 27% reading,
13% writing and 10% the ledger, with no hot spot left, and it suffers more than H2S from a cache that others share.

We had planned bitsets for the slot search. It never showed in a profile. Only folding a hyperperiod into one period does,
with 8,000 slots, and that loop is vectorized.

## What went wrong

- Only the cheapest way to each switch is kept. A first stage could take the one node that the second stage's `on` allows,
  and the chain was refused. Now a resource that had room once but not twice is shunned, and the search repeats.
- Bays were first split by exact link delay. On a plant with real cable lengths each node would have been its own bay, and
  each route its own ladder. Links that differ by less than a slot are now one kind until the last resort.
- The way back took any switch of a pair. It now prefers the switches of the way out. With the toll on hops, that cut the
  chains that the storm displaces from 644 to 529, and a standby pair's planning from 114 to 34 µs.

## Standbys

The best first grant can block every disjoint second one. The exact method for two disjoint paths does not carry over to
routes through chosen nodes, so the planner finds which shared parts some route could do without, and plans the first grant
again shunning one of them. Against all pairs of paths on 12,000 small random plants, 13 pairs shared more than the best
pair would; each standby still shared the least that its twin allowed. Letting the two swap roles made that 11, and was
dropped.

## The rules in 0.7.0

| Step | Does | In `src/controllers/planner` |
|---|---|---|
| Prices | A link, or a district of 24 to 64 edge nodes, gets dearer with the cube of its load. Districts that hold tight chains are dearer still, so loose chains travel. | `bookings`, `cost_model` |
| Route | Searches outward from the source, stage by stage. Each district tells which gaps it has, and the job takes the one that it fits best, among jobs of the same period. A job that outlasts the shortest period keeps off a district's last empty node. | `router`, `gaps` |
| Ladder | A chain with slack gets one guarded chance on each hop. A tight one gets further chances where they gain most time for their price, until the deadline is proven. Ladders need `jitter_independent`. | `ladder_optimizer`, `ladder` |
| Slots | Puts the job at the end of a gap and sets the phase by that. On a busy link, a message that has time is spread thinly, in whole frames. | `placer`, `timetable`, `link_table` |
| Level | Beside shorter periods, a message [leaves part of each slot free](../docs/internals/planner.md#mixed-periods). | `leveller` |
| Long frames | Where a frame is longer than a slot, the phase and the waits are chosen together, to spoil the fewest gaps. Slow periods are stacked so that they leave room for quick ones. | `aligner` |
| Again | What held a try up gets dearer. Later tries cut gaps in two, and then take the quickest routes at any price. | `grant_search` |
| Last resort | An exact search over the routes' delay distributions finds the quickest, or shows that none will do. | `bound_search`, `diagnosis` |

A "no" is cheap, however large the plant is. A search that has passed 48 switches for nothing asks whether any node has
room, and whether the sink can be reached (`precheck`). It goes no farther than the deadline reaches. For a graph or a standby, the gaps on the lanes are counted first (`lane_count`). Only a refusal that
a client will read is explained, which takes further searches. To tell `impossible`, `path_unhealthy` and `no_room` apart, the chain is planned on
the empty plant. A graph, a standby or a protected chain is planned there whole, by a second planner. A `survival_us` is `impossible` if a stage's run time and the quickest notice of a failure
already lose more (`impossibility`). `search_gave_up` is mostly for a standby whose second way is too slow, for routes of many hundreds of hops,
and for chains near their least deadline or survival time.
