# The rate and the loads after the rebuild

The [rebuilt controller](planner-lanes.md) may make 10% fewer decisions a second than 66dbdd8. **It still makes 30% fewer.**

## Against 66dbdd8

Three runs each, in turn, on idle 32-core machines. [Figures](../docs/figures.md) has the commands.

| | 66dbdd8 | Rebuilt |
|---|---|---|
| `bench --part rate` | 61,500; 61,000; 65,600 | 45,100; 39,600; 44,100 |
| The same on a second machine | 61,900; 60,700; 63,800 | 43,400; 43,000; 46,400 |
| The site, 1,024 clients | 69,100; 67,000; 65,700 | 47,300; 46,300; 45,800 |
| The controller's thread meanwhile, busy | 77 to 81% | 79 to 85% |
| One client to `admitted`, p50 / p99 in ms | 1.47 / 2.32; 1.24 / 2.12; 1.25 / 1.98 | 1.63 / 3.14; 1.88 / 3.73; 1.57 / 3.37 |
| The steelworks' own pace, p50 / p99 | 1.64 / 3.42; 1.89 / 3.69; 1.64 / 3.05 | 2.19 / 4.99; 2.11 / 4.12; 1.95 / 3.55 |
| Outage p99 in ms, an edge node | 80; 90; 80 | 80; 80; 80 |
| A switch | 110; 110; 110 | 120; 120; 120 |
| An area | 120; 140; 130 | 160; 150; 140 |
| Eight nodes and the leader | 110; 100; 120 | 130; 120; 110 |
| Loading the site with `replay`, s | 1.25; 1.25; 1.31 | 2.17; 2.19; 2.31 |
| With `apply` | 9.0; 9.4; 9.7 | 10.7; 10.5; 11.2 |

The benchmark still compares like with like. Its moves take the whole spec of a random other chain, source and sink included, so the
old grants almost never prove them. That is from reading it; kept grants were not counted.

## Where the time goes

`perf` on the controller's thread, in µs for a decision, at 12,000 and 13,600 decisions a second on a busy machine. Caches are cold
there, so only the differences mean much. The old build also encoded and decoded on two other threads.

| | 66dbdd8 | Rebuilt |
|---|---|---|
| The codec | 1.1 | 3.9 |
| The ledger | 4.2 | 6.0 |
| Health, which is a fixed cost for each second | not apart | 1.7 |
| Admission and the pool | 0.9 | 2.4 |
| Occupancy | 1.5 | 2.4 |
| The allocator | 1.0 | 1.6 |
| The feed | 0.4 | 0.8 |

Outside the kernel no function has more than 4%. The first profiles pointed at health, which was a **wrong guess**: the busy machine made
few decisions, so what is paid by the second looked large. It is about 2% of a core.

| Tried | Result | Kept |
|---|---|---|
| A buffer of our own under protozero | A put encodes in 520 ns either way. | no |
| `flatten` on the codec's message functions | Encoding and decoding a put fall from 1,260 to 770 ns, but one file compiles in 117 s instead of 14. With `noinline` too, 1,020 ns and 28 s. | no |
| `-O3` | 1,140 ns | no |
| A follower does not decode its own batches | A third of its decoding by count. | yes |
| An idle background planner lets go once following has cost as much as loading | It had followed the whole flood after a load. | yes |

The last two were not measured by themselves, and the rate with them is within the range of earlier runs without. What is left to try
is to take work off that thread rather than to shave it: hops as one packed field, and planners that do not count references to
the ledger's grants, which may be moving their cache lines between cores.

## Loads

The protected site took 82 to 121 s on an overloaded machine, which said little: it takes 11 s on an idle one. But its profile showed
that advice on refusals took 88 s of processor time, a third of the admission threads'. Advice reads every grant and was rationed by chains.
By grants it took 10 s. A resource's row is now also changed once for all the parts that a fallback covers, which was not measured by itself.

**Wrong guess: the draft makes a large changeover slow.** Sending more than 10,000 puts by priority with no draft took `apply` from
10.7, 10.5 and 11.2 s to 9.3, 9.0 and 9.3. That is not worth a changeover that is no longer planned as a whole. A site of protected
chains in one file was not measured, and may be much slower: one thread plans it, and again in another order if any chain is left over.
