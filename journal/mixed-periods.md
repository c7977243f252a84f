# Pictures beside control loops

**Problem.** We reported 98% of the limit, but every plant behind that figure had small frames and one period, or periods that were alike.
On the plants of `bench/planner/plants.py`, release 0.4.0 held 83 to 93% in random order of what it held with the chains sorted by period. Every refusal
named a link, and the median such link was a third booked. A chain of period P needs its slots in every repeat. So slots that are full for
gcd(P, Q) in a row, from chains of period Q, close the link to it in every phase. A tenth of those links' slots were full.

Counts below are chains admitted in random order. We tuned on seeds 1 to 6 of `rings` and 1 to 3 of `rooms`. [The figures](component-figures.md#pictures-beside-control-loops)
are from other seeds, and from a generated campus with other tasks. Any weight moves one plant's count by about 4.

## The choice: place first, then level

| Option | `rooms` 1, of 1,327 | `rings` 1, of about 1,283 | `campus` 1, of 15,003 |
|---|---|---|---|
| 0.4.0: each message is spread evenly, with half of its slack | 1,216 | 1,064 | 13,863 |
| The same with 90% of the slack | 1,247 | 1,117 | 14,096 |
| Always keep 4% of the idle room, or refuse | 1,215 | 1,165 | 14,344 |
| 0.4.0 with `--make-room`, which takes 20 to 60 times as long | 1,317 | 1,237 | not run |
| Hide 75, 50, 30, 15 or 4% of the idle room, and place the whole route again for each | 1,322 | 1,229 | 14,965 |
| Place the jobs, then bisect for one headroom between them | 1,322 | 1,228 | 14,978 |
| The same with all the steps below (kept) | 1,325 | 1,255 | 14,995 |

Thin messages are not enough, since they stack. What counts is a floor under the room that stays free in each slot. Levelling after the placement has two
virtues: it cannot cost the chain its place, and trying a headroom is only a walk through the slots, so many can be tried.

## What each step gains

These sums are of `rings` 1 to 3, and of `rings` 1 and `rooms` 1 with half as many chains again.

| Step | Alone, from 7,255 | Taken out of all three, from 7,383 |
|---|---|---|
| Time that is left goes to single links, so one crowded link does not set the level of all | +66 | -30 |
| The phase is chosen among 8 places at the ends of gaps, and 16 others if those are poor | +98 | -62 |
| Of that, the 16 others | | -12 |

The later steps were measured on other sets.

| Step | Set | Without | With |
|---|---|---|---|
| Slots are left out where one holds a single frame | `rings` 1 to 3 | 3,551 | 3,574 |
| On any link, a headroom of less than a frame becomes a whole frame in some slots | Three `rings` with slots of 100 and 125 µs | 3,574 | 3,634 |
| The same | `rings` 1 to 6 | 7,496 | 7,513 |
| A slow chain pays more for each hop to its node, since a detour uses up its slack: 3 times, 10 times (6 kept) | `rings` 1 to 6 | 7,506 | 7,522; 7,517 |
| 2 ms of slack stay unspent, so that a real sink has time to take its result | `rings` 1 to 6 | 7,531 | 7,514 |
| A source's idle cable gets headroom once the other links have plenty | Four plants whose devices have several chains, at the 30th refusal | 5,342 | 5,567 |
| A job that outlasts the shortest period keeps off a district's last empty node | Six plants | 9,248 | 9,249 |

The last one matters only on plants of a few nodes, where two slow jobs could leave no lane for a loop.

Looking at the 16 other phases whenever they might gain anything cuts the lanes' gaps in two. That took `mixed-periods`, where compute runs out, from 3,351 to 3,279
at the 30th refusal. So they are tried only if the tidy places keep less than 37% free. That family now holds 3,317 against 3,332 in 0.4.0, and 3,426 against 3,408 with fine
slots. The 21 other families of `families.py` hold exactly what they did.

## What failed

- **More headroom on the busier links of a route.** The harm of a peak should grow with a link's traffic, which gives a square root rule. With exponents of 0, 0.5, 1 and 2,
  seven plants held 9,474, 9,473, 9,447 and 9,345. Idle links fill up later.
- **Comparing a poor grant with others on other nodes and ways:** 7,537 against 7,530.
- **Choosing the phase by the room that it takes from each other period,** so that chains hide in each other's shadow: at best 10,016 against 9,999, for a third more time.
- **More search.** Six times the effort for each slot of the hyperperiod, and 1,000 phases instead of 160, admitted one more chain of 7,506. Trying 32 fixed phases for a
  refused standby admitted none. The refusals that are left are real.
- We guessed that a limit on a message's own rate would matter as much as the floor. With the limit alone six plants held 8,781, with the floor alone 9,295, and with both 9,306. The
  limit stayed because it never takes a slot whole, which leaves room for the smallest messages.

## What is left

`rings` is furthest from its bound. A picture of 8 MB crosses ten links of 1 Gb/s with little more time than it needs, so it must take over half of each link for longer than 100 ms.
If it comes first, a tight chain with a period of 100 ms finds that half gone in every phase. If it comes second, it loses only the 4% that the other takes. No choice of slots removes that
difference, short of refusing a chain to keep room. Moving chains does: `--make-room` held 1,283, 1,236 and 1,200 where the sorted order held 1,282, 1,234 and 1,207.

On eight further seeds, `rings` held 96.9 to 98.8% of the sorted order, and 98.0% in all.

On passive switches nothing holds slots, and a sorted order gains nothing. With seed 101, `rooms` held 99.5% of the best, `campus` 99.2% and `rings` 93.7%. The best for `rings`
was the run with 10,000 further changes, at 1,326 against 1,242. We guess that the first chains choose their allowances for queues badly while the ports are idle, and [a forecast of the queues](full-queues.md) later closed part of that gap.

## What it costs

- **Planning,** in instructions: 0.9% more on the steelworks. On `rooms` it is 29% less, since a refusal costs more than a grant. Walking 16 slots at a time saved 28% there.
- **Ledgers** have about twice the runs. A hop could pass the 256 that an exported grant might have, so that limit is now 1,024.
- **Results come later,** up to 2 ms before the deadline. A protected chain keeps half of its slack, and one with a survival time is not levelled.
- **A fuller plant has less to spare.** When one room of `rooms` 1 fails, 113 of 1,325 chains are revoked, against 50 of 1,216.

## Survival times that cannot be kept

Of the 87 answers `search_gave_up` on `rings` 1, 74 were loops whose `survival_us` is too short for their hops. Each hop between agents adds a tick to the time on the way.

| Bound | Of the 74, proven `impossible` |
|---|---|
| The hops to the nearest node, the time to notice, and the deadline | 46 |
| With an exact search for how late a fallback can start | 60, but wrong |
| The first again, with one more tick where results leave by the node's only link (kept) | 67 |

A test on random plants showed that the second was wrong: it added the slots on the way to the ticks, but a frame that waits for a tick passes its slots meanwhile. Tracing why
its own small case still failed then showed the extra tick. The bound runs after the search and not before it, so that the refusal still has the best time on offer.

A fallback can now start late by a part of a period, which saves one cycle of the gap, and a chain with a survival time tries the same slots on a spare node first.
The second step took `rings` 1 to 6 from 7,539 to 7,549.

## Refusals that counting can give

A graph with eight jobs and seven gaps, and a standby whose gaps all come too late, were refused only after every node and order had been tried. `planner/lane_count` now counts the places first.
`schedule` took 182 and 163 ms of processor time for those two small cases, and takes 12 and 13, of which about 9 pass before the failure. Counting only after a first pass of the search left the second at 61,
since a pair tries eight first grants. At first a standby's count asked for two places, which was wrong while its twin's node is being drained.

## The rules in 0.7.0

A chain needs its slots in every repeat of its period. So if chains of period Q fill a link's slots for gcd(P, Q) in a row, no chain of period P
fits there in any phase. For periods of 12 and 50 ms, that takes only 2 ms. The part of a slot that a message leaves free is its **headroom**.

A message of more than one frame is *levelled* if `cycle_us`, or the period of any booked chain, is shorter than its own:

1. The route gets its slots as usual. That settles whether it fits, so levelling refuses nothing.
2. The chain's slack, less 2 ms, is shared among its links. Of the phases that suit its first job, it takes the one with the most headroom.
3. The message is sent again within that time, with the most headroom that all its links can keep. Time that is left goes to single links, the dearest first.

Where the headroom is less than a frame, some slots keep room for a whole frame and the others for none. That pattern repeats with the common
divisor of the plant's periods. A chain with a `survival_us` is not levelled, since its fallbacks need the slack.
