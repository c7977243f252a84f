# Ladders: a few chances on each hop

## The problem

With 2 ms of jitter at p99 on six links, one proven guard on each hop loses 28.75 ms, and a quarter of the steelworks'
chains have deadlines of 30 ms or less. We built five ways to allow for jitter, all still selectable (four of them now in `offline/strategies`), and offered each the
same 4,600 chains.

| Strategy | Admitted | Cycles on time |
|---|---|---|
| Slots widened by the jitter | 1,223 | 99.999% |
| Deadline split in advance | 3,259 | 99.992% |
| One proven guard | 3,479 | 99.992% |
| A p99 guard | 4,522 | 95.552%; no chain reached 99.9% |
| Ladders | 4,527 | 99.992% |

Ladders hold as many chains as ignoring the problem does. Why they are cheap: a lead that is kept can be spent by a later
hop, the small message after the job can have many chances for next to nothing, and chains with slack take none.

## Where to put the chances

| Option | Time lost, for 1 3 3 · 1 · 1 6 6 | Time to make one |
|---|---|---|
| Coordinate descent on the exact bound | 16.25 ms | 0.3 to 25 ms, and that from a good start |
| One pass, with the chances at quantiles (chosen) | 16.375 ms | 6 to 40 µs |

The one pass follows the distribution of lateness from hop to hop. A hop with k chances and a share r of the risk puts them
where r^(1/k), r^(2/k), ... of the messages are still to come. The risk is shared in proportion to 1/k, since a later last
chance among many delays hardly anyone. Over nine shapes the descent never gained more than two slots, or 1.2%.
`bench/ladder_bench.cpp` keeps both. A ladder is cheap enough to build on demand, so nothing is prepared ahead, and the
cache only saves repeats.

A wrong guess: given that the sum of the jitters is large, an early hop was probably still early, so we expected that
bending the quantiles by the hop's place on the route would help. The nine shapes lost 193.75 ms in all unbent, and 194.1
to 200.4 ms with each of eight bends. Four other ways to share the risk gained nothing either.

## How many chances

A fixed list of ladders cannot know which link is the bottleneck. A search over all counts was too slow to consider: five
levels on nine hops. The gain from k chances turned out to be close to (1 - 1/k) of the hop's guard, whatever the other
hops do. So upgrades are sorted by that gain over their price, and a gallop with exact ladders finds the shortest start of
the list that proves the deadline. With the backbone as the bottleneck, that reaches 98 to 102% of the fluid limit.

Two things did not fit this picture.

- A second chance for a job of 24 slots costs 24 slots. Stretching its run by x slots costs x and gains nearly x, because
  almost every message is early and leaves by the first slot. So long work gets stretches and short work gets chances.
- Chances on a job are useless unless the next link has some too, although no jitter lies between them. The list opens
  that link's upgrades when the job gets its first.

## What we left

A loose chain gets the least guards, so it misses nearly 0.0001 of its cycles even with 150 ms to spare. Longer guards
would cost no capacity. They would keep more frames on their way when a hop fails, and so lengthen outages, which rank
higher than misses that are already ten times rarer than promised.

A ladder is rigid: one chance that meets a full slot delays the whole hop. We think that this is why a few chains that fit a
loaded plant are refused (see `refusals.md`), but did not build the alternative.
