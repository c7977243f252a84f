# What a hosted plan costs, and which host it takes

**The problem.** With hosted devices a plan took up to 8 ms on average and 170 ms at p99, and `schedule` ran for up to 19 times the sum of its plans. Plants with one class lost most of their control loops,
`rooms` lost a sixth of its chains if the slow ones came first, and hardly any protected chain had a fallback.

We tuned on seed 601 and on the outside plant with two central rooms ("central", 1,410 chains with agent switches). Times are from a very busy machine. Unless a line says otherwise, agents' processor time is not limited.
[Figures](../docs/figures.md#on-passive-switches) has the result on other seeds, with default settings.

## Where the time went

**A wrong guess:** [we had blamed](where-the-time-goes.md) explanations, at 80 ms each. A profile showed advice. It tries `make_room` with 40 plans for each of the first 30 refusals, and one failed plan of a graph took up to 200 million units of work.
Each search had its own allowance, and the searches multiplied: nine sets of hosts, eight first grants, ten tries of a graph, each branch, and all that again for an offer.

| Change | Why |
|---|---|
| One look at each port of a stretch, and at its host's processor time, before any search | Most refusals on a full plant end there, and one plan on the empty plant confirms them. |
| A stretch that has held one search up is not tried with the other end's other hosts | Those change only the result's way. |
| One `Budget` for all searches of a plan | Two searches' worth lost 2 chains each on `rooms` and central. One search's worth lost 4 more on each. |
| Advice counts a plan by its work | 40 cheap plans, or four dear ones. |
| No second or exact search for a route that only its headroom makes late | Neither search counts that time. |
| The router drops a way before it prices its queue, if it has lost anyway. A search for what the topology allows prices none. | Queues took a third of a plan. |
| A node's calls are folded only if it has fewer processes than lanes | That was a third of all time on `rooms`. |

The first four were measured together. Then came the rest.

| `schedule`: mean and p99 of a plan in ms, and processor seconds in all | Before | The first four | All |
|---|---|---|---|
| `rooms` | 1.4; 13; 40 | 0.9; 9; 3.0 | 0.9; 7 |
| `rooms` with hosts by hand, one tree | 6.1; 172; 17 | 1.9; 38; 4.4 | 1.1; 18 |
| Central, one tree and one class | 8.2; 91; 29 | 5.1; 67; 7.5 | 2.4; 37; 4.3 |
| `conveyors` | 1.5; 16; 6.6 | 1.2; 26; 2.2 | 0.7; 7 |

The whole campus with default settings now takes 7 s. It gave no answer in 200 s, but booked processor time has also replaced the limit that refused so many of its chains.

**Still slow:** a loop with a standby that lacks headroom uses up the budget, and then another for its explanation. That is 30 to 60 ms, and it sets the p99 of plants with one class.

## Levels for a planner that follows: no gain

Each planner books what the ledger books, and moving the levels is three quarters of that. We let it put the levels off, and settle many bookings at once.

| µs for each grant of a campus; the longest wait | Passive | Hosted |
|---|---|---|
| Settling each | 57 to 62 | 61 to 84 |
| Settling after 4,096 hops | 50 to 73; 9 ms | 81 to 96; 28 ms |
| Settling each, in a quieter run | 38 to 41 | 63 to 74 |
| Settling after 32,768 hops, in that run | 28 to 31; 62 ms | 55 to 63; 105 ms |

Some hundred grants, spread over a campus, seldom move one level twice. And a settling goes in waves, each of which follows every chain behind a level that has moved. A quarter less work is not worth 100 ms before the first repair,
so followers settle each booking again, and **N2353 stays open**. Putting off stays for releases and for `make_room`, which takes grants out and puts them back.
Handing the levels to each copy would not help much, since the cost is in each copy's bursts. Planners would have to share one copy of the ports.

## Loops in a plant with one class

A small message had to allow for 1,200 µs at a server's port and 350 at a device's, as a picture does. But a server mostly gets either pictures or loops.

| Headroom of a small message, µs: trunk, server, device; share of a sender's window | Central | `halls` | `conveyors` | Campus, hosts by hand |
|---|---|---|---|---|
| 350, 1,200, 117; all | 1,148 | 1,298 | 890 | 2,801 |
| **350, 350, about 0; a third** | **1,330** | **1,354** | **954** | **2,872** |
| 200, 200, 0; a third | 1,236 | 1,348 | 989 | 2,880 |
| 120, 100, 0; a fifth, and hosts priced by their spare levels | 1,070 | 1,412 | 950 | 2,879 |
| No chain is refused for lack of headroom | 359 | 490 | 499 | 2,695 |

Pricing a host by its spare levels made no difference that we could tell from chance.

## One tree cannot be mended by a plan

With every device in tree 0, central holds 444 chains. With a hundred times the shared memory it holds 549, and `halls` 628 in place of 515, so the trunks' rates come next.
Another default tree would move the ports of plants that are set up already, and their ledgers would fail `verify`. So refusals and `validate` name `assign`.

## Which host

A camera's stage mostly runs on its host, and hosts were chosen by their links alone. So slow jobs got onto every server, and left no lane for a short period.

| Cost, in links, of a host with jobs of another period; of an empty one | `rooms`, slow chains first | `rooms` | Central | Central, slow first |
|---|---|---|---|---|
| None | 1,489 | 1,787 | 1,432 | 1,261 |
| None, and the stage is not tried on the hosts first | 1,490 | 1,790 | 1,421 | |
| 3; 0.9 | 1,575 | 1,822 | 1,414 | |
| **3; 3** | **1,709** | **1,823** | **1,419** | **1,336** |
| 10; 12 | 1,759 | 1,823 | 1,402 | 1,268 |

What counts is that an empty host is no bargain. Central with slow chains first moves between 1,260 and 1,370 with any small change, since its spines' shared memory is just full.

Once processor time was booked, the hosts of PLCs ran out first. A price on it took `halls` from 1,403 to 1,439, and preferring one host for both ends to 1,454.
But if loops come first they use that time up, and every other chain to those PLCs is refused: one seed of `halls` held 891. `assign` now gives such a sink one host of three that cannot run the loops, and that seed held 1,448.
Central states its hosts, and still has this cliff (N2420). Keeping a part of each host back would refuse loops of the highest priority where they fit, so we did not.

## Protection off the host

[Earlier](plants-as-owned.md#protection-that-is-empty) we left a protected stage on its host, since the chain stops with that host anyway. That still holds. But a fallback also takes over when the stage's program fails, and a stage on the host has none.

| A stream leaves its host if it takes at most this of the card | With a fallback: `halls`, central, `conveyors`, `rooms`, `rings` | Chains held: central; the same with one class; `halls` with one class; `rooms`, slow first |
|---|---|---|
| Never | 0 of 129; 17 of 114; 0 of 136; 2 of 37; 0 of 81 | 1,351; 1,288; 1,354; 1,729 |
| **1%** | 0; 17; **134**; 10; **81** | 1,351; 1,288; 1,354; 1,686 |
| 5% | 129; 94; 134; 37; 81 | 1,340; 1,205; 1,255; 1,607 |

These have processor time booked. At 5% the plants with room lose at most 1%, but the others 7%. At 1%, `conveyors` loses ten chains. A chain with a standby stays, since its standby covers the program already.

## What stands in the way

[A later entry](port-limits.md) has that, with the bounds that we had left untried here.

## The rules in 0.7.0

A [segment](../docs/switches.md) is one `Hop` and one `Leg` for each of its links, and only its JSON is a single hop. It holds no slots, so to the placer it is a
time that passes, and to the ladder its sender's stall is one more jitter.

| Step | Does | In `src/controllers/planner` |
|---|---|---|
| Hosts | Chooses each hosted device's host and stretch before anything else, by the rates and the memory in use on the way, and the host's processor time. A picture's first stage is tried on each of its camera's hosts, since sending it on takes its rate twice. A camera prefers a host that has jobs of its period, and takes an empty one last, which keeps those for other periods. Each combination of hosts is tried, up to 64 stretches in all, except where one look at a stretch's ports or its host shows that it is full. | `host_choice`, `planner` |
| Route | Keeps to [the switches' ways](../docs/internals/ways.md#in-the-planner). Prices a port by its rate, by how full its memory is, by how near its level is to what the allowances permit, and by what the segment adds to a switch's shared memory. | `router`, `way_guide`, `port_room` |
| Fit | Gives each segment the levels that it meets now, and headroom up to those of a full plant. Time that is free, or half of the slack, buys time for a frame from each like chain that the ports could hold, which matters on slow links. A tenth of it buys the headroom once more. The rest goes into a low rate. A first grant leaves time for its standby to send the picture on. | `segment_fitter`, `port_room` |
| Trial | Books the grant's segments, lets the levels rise, and undoes that. It stops at the first memory or allowance that is passed, which may lie far from the grant's own ports. The next route avoids the port from which that spread. | `model/levels` |

A segment without headroom stops the levels of its ports and of all ports before them. So it is a last resort, and in a plant with more than 64 devices a new chain is refused instead.

In such a plant all searches of one plan share a `Budget`, of one search for each of the chain's ends. A stretch that has held one search up is not tried with other hosts of the other ends.
After one failed search, or for a graph, the stretches are first tried together at their least rates. If all are full, one search on the empty plant is the whole explanation, and two tell a lack of headroom. `remedy` adds what only the plant's owner can mend.

Releases move the levels only before the next plan or checked booking, so a trial that takes grants out and puts them back costs little.

`carry_room` keeps an attached chain's route off agents that cannot carry it.
