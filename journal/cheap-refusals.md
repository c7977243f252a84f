# A "no" is cheap

## The problem

After a failure on a full plant, thousands of chains have no place, and each has to learn that within the two seconds. One
such answer took 3 to 14 ms, and was repeated for each doubted part. `bench/planner_bench.cpp` times each kind of answer apart.

We expected to need a better bound on how far to search. A trace of the tries showed something else: most failing searches
ran all sixteen tries on routes that had *no slots at all*, and then the exact search over the whole plant. The router and
the placer disagreed about room.

- The router let a chain's second stage onto a node whose free slots added up, though no gap was long enough.
- It counted a link's free bytes, but 2% of a full link is left over in pieces too small for a frame.

## What we changed

| Change | |
|---|---|
| The router packs the chain's own jobs into a node's gaps, and counts a nearly full link's room in frames. | First tries that succeed, with three stages: from 56% to 91%. |
| A search that has passed 48 switches for nothing asks once whether any node has room, and walks back from the sink. | Free for the usual search, which ends sooner. |
| Ways that are late even with little jitter are dropped. | An estimate, so the exact search still has the last word, with a small allowance. |
| Rings of cells that lead to no edge node are not entered on the way to one. | |
| A refusal that nobody reads gets no diagnosis, and a repair no second search if no phase could help. | |
| A repair's wish for its old phase gets an eighth of the work. | With quicker look-ups in a window: three stages from 807 to 326 µs. |

The first five were measured only together. Means in µs of CPU time, on a busy machine:

| | Before | After |
|---|---|---|
| Repair with no place, full site | 3,226 | 38 |
| The same, steelworks of three stages (median) | 4,650 (5,265) | 340 (9) |
| The same, eight stages (median) | 14,293 (14,442) | 1,256 (26) |
| Explained refusal, full site | 2,653 | 341 |
| Explained refusal, full backbone | 639 | 24 |
| A put that is placed, site of rings | 37 | 27 |

Packing own jobs into gaps is a little too strict. Free lanes from 0 to 10 and from 5 to 15 are seen as gaps of 15 and 5, which
hides that two jobs of 10 fit. We took that: before the 30th refusal, three-stage chains rose from 4,243 to 4,277 and eight-stage ones from 3,676 to 3,800.

## Impossible, on a large plant

The exact search had no idea where the sink is, so a deadline of 16 ms across a site ran it out of work: 127 of 195 refusals
were `search_gave_up`. It now drops a way that is late even on the fewest links to the sink, each as mild as the plant's mildest. That leaves 14.
Shapes of delay are shared whatever the order of their transits, and two shapes are compared once. On a plant whose links have
different tables, the mildest link has no jitter and the bound is weak.

Such a refusal still takes 2 to 6 ms, nearly all of it to confirm the deadline on offer, which means planning at the very edge.

## What failed

- Stopping a pass after one or two tries that missed by an eighth of the deadline gained nothing that we could tell from noise.
- The horizon at first charged each hop a ninth of its guard. That suits an exponential tail, but a rare long delay in a table has
  a long guard and costs nearly nothing, so good routes were dropped. The exact search found them, which hid the fault until a repair
  took "the router has no route" for "no phase can help" and revoked a chain in the simulation. Each hop now pays its usual delay, and
  the worst one its guard.
- Giving the exact search only 100,000 units on a loaded plant lost 3 of 7,968 chains at their least deadline. It now gets five times that
  when the router's routes are too slow.

## The same plan from the same bookings

A what-if plans with a fresh planner, and must revoke the chains that the leader would. Five things depended on history: a
node's home period (its first job's; now the one with most load), a floating sum of link prices (now whole units), job lengths that were
refreshed only now and then, surveys that counted as work only when they were stale (now never), and ladders that did so only when they
were new (now once in each request).
