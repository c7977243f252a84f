# Splitting the controller's thread

The courier, the readers and the allocator's tricks have since [been measured again and deleted](threads-and-tricks.md).
Advice on refusals has since moved to the background after all: see [overload](overload.md#advice).

The [rebuilt controller](rate-after-the-rebuild.md) made 43,000 decisions a second, against 62,000 for 66dbdd8. The aim was twice etcd's
puts, a burst on the site with a p99 of 50 ms, and a flat gigabyte of memory. **All three were missed.** The rate went from 36,600 (with
stamps and history, which came in the same hours) to 46,000, and to 54,000 with 2,048 clients. etcd made 36,200.

All figures are from idle 32-core virtual machines unless they say otherwise. These differ by a fifth, so only figures in one row compare.

## The roofline

| Limit | µs a decision | Decisions a second |
|---|---|---|
| The ledger alone, on one thread (`apply_bench`, on a shared machine) | 5.2 to 7.2 | 140,000 to 190,000 |
| The controller's thread as it is, with 2,048 clients (`bench/scale/decision.py`) | 12.3 | 81,000 |
| Each of two admission planners | 10 to 12 | 80,000 to 96,000 |
| All threads of three controllers, the clients and the agents, on 32 cores | 290 to 470 | 68,000 to 110,000 |

A decision is 2.3 revisions, since a put is followed by its start and by the end of the old grant. No thread is ever full: at 62,600 a second,
the best that we saw, the controller's and the planners' were 80% busy. So the planners and the machine are as near their limits as that thread is.

A profile with call stacks, on a busy machine, showed where the thread's time went:

| Part | Before, % | After, % |
|---|---|---|
| The ledger | 35 | 59 |
| Admission and the pool | 13 | 18 |
| The codec | 13 | 3 |
| Page faults | 9 | under 1 |
| System calls | 8 | 5 |
| Replies | 6 | under 1 |
| The agents' news | 5 | under 1 |
| Health | 4 | 3 |

## What was built, and what each part gained

Each row is three runs with that one thing switched off, at 512 clients. The second machine was disturbed, so its rates say nothing, and
it has the follower's µs a decision from its two calmer rounds instead.

| Change | With | Without | Verdict |
|---|---|---|---|
| Outlets, readers, courier and cheaper metering together | 40,400; 38,600; 38,900 | 36,100; 36,900; 36,600 | 6%, and 2.3 µs |
| Readers decode before the thread | the same | 42,800; 39,700; 41,300 | None: a miss on what another core wrote costs what decoding did |
| The courier replies after it | the same | 39,700; 39,600; 41,200 | None |
| The same readers, later | 14.5; 15.4 µs | 16.1; 16.6 µs | 1 µs, once the rest was fetched ahead |
| The log is applied in slices of 300 µs | the same | 15.1; 16.1 µs | Within the noise. Kept, since heartbeats no longer wait behind a backlog |
| Each thread takes its blocks one ahead | the same | 16.8; 15.9 µs | About 1 µs |
| Another thread touches new pages | the same | 17.0; 17.4 µs | About 2 µs while the heap grows |
| Four admission planners, not two | 39,700; 38,300; 39,800 | 40,400; 38,600; 38,900 | None; not kept. Nor were three |
| 1,536 clients and as many changes in flight, not 512 and 768 | 50,700; 47,600; 49,700 | 39,700; 38,300; 39,800 | A quarter, mostly from larger batches. Lost races rise from 3 to 7% |

Not measured by themselves: encoding on the planners (5% of the profile became 1.3), expiries by revision, authors without reference
counts, an index of waiting requests, and tables made by the outlets. The last is for separate machines, where making them cost a leader its office.

**Wrong guess: that thread is the limit.** We took a quarter of its work away and gained 6%. With 512 clients it is idle a third of the time, because
the rate is the clients over the round trip. A put spent 3.7 ms until it was planned and 5 ms more until it was applied, of which the commit was 1.8.
The requests move in convoys, and slices did not break them up.

**Not built:** disjoint parts side by side. Every revision has one number, and a plan's slots can lie anywhere, so the parts would meet for each
command. Admission on a thread of its own would take off about a fifth, but it reads the ledger at four points of each request.

**It cost processor time.** Two outlets each read every change, which took a follower's agents' threads from 5 to 10 µs a decision. Packing the
older revisions took freeing and packing from 7 to 18.

**One mistake reached main.** Rewriting the expiries dropped the call that indexes timed changes. The simulation's scene for those crashed, and
was still running when the change was landed.

## The main job

`bench/main_job.py`, with the seeds 810, 812 and 814, the three builds in turn. Each build makes its own workloads from the seed.

| | Now | 66dbdd8 | 213c792 |
|---|---|---|---|
| Chains held on the tree | 4,541; 4,526; 4,541 | 4,543; 4,505; 4,529 | 4,542; 4,492; 4,509 |
| On the ring | 1,169; 1,138; 1,165 | 1,141; 1,142; 1,159 | 1,134; 1,121; 1,139 |
| On the line | 1,163; 1,141; 1,166 | 1,159; 1,148; 1,155 | 1,139; 1,130; 1,144 |
| Outage p99 in ms, the storm's first fault | 80; 80; 70 | 70; 70; 70 | 70; 70; 70 |
| The second | 110; 110; 120 | 120; 90; 120 | 220; 210; 230 |
| The third | 140; 120; 120 | 110; 110; 120 | 110; 110; 120 |
| The fourth | 150; 140; 140 | 120; 120; 120 | 120; 120; 120 |
| One client to `admitted`, p50 | 2.00; 1.58; 1.71 | 1.27; 1.16; 1.27 | 1.57; 1.71; 1.84 |
| p99 | 4.02; 3.19; 3.29 | 2.16; 2.07; 2.35 | 2.81; 2.92; 3.25 |
| To `running`, p50 | 5.00; 4.11; 4.04 | 3.65; 3.46; 3.47 | 3.71; 4.10; 4.42 |
| Decisions a second, 512 clients | 42,000; 46,000; 46,400 | 61,600; 58,700; 58,300 | 36,600; 36,000; 33,200 |
| 2,048 clients | 48,700; 54,200; 58,000 | 57,800; 61,600; 64,100 | 37,800; 35,900; 35,100 |

Every check passed, and no chain was revoked. Nothing here was aimed at one client's wait, which is a dozen wake-ups in a row.

## The burst

With 1,000 agents the machine is full: they took 15 cores, and the controllers 10. The first runs had a p99 of 1.4 to 1.7 s, though a put spent
15 ms on average in its controller. The clients had one agent's share of the cores, so the script now gives them a controller's. That changes the
measurement and not the product, and 66dbdd8 got the same.

| p99 to `admitted`, ms | 1,000 agents | 32 agents |
|---|---|---|
| Now | 390; 36; 113 | 10 |
| With the leader and 100 nodes lost | 829; 422 | 226 |
| 66dbdd8 | 10 | |
| Advice on refusals in the background lane; not kept | 722; 48; 86 | 13 |

**Wrong guess, or not all of it: advice.** A seed with a few refusals has a longest wait of 340 ms with 32 agents, and one with none had 32 ms.
Advice reads every grant on an admission planner, so we moved it. Neither the p99 nor the longest wait fell. The cause is still unknown.

With one follower stalled and the other on two cores, the p99 was 4.0 s, and the slowest repair 1.76 s.

## Memory

A controller on the site had reached 1,250 MiB after 1.8 million revisions, with 1,000 live: statuses 190, archives 180, the log's entries 140, planners 200.

| Change | Result |
|---|---|
| Older revisions are encoded, all archives are compressed 32 items at a time, and entries take no spare room | Still 1,290 MiB within 2.4 million changes |
| The allocator's own thread gives free pages back, after 2 s | 830 MiB after 1.3 million revisions, on a busy machine |

**Wrong guess: the live heap.** The allocator gives pages back only during a thread's later calls, and a planner that has let go of its copy makes none.

Over 28 million changes the peak of each tenth was 1,051, 1,074, 1,089, 1,093, 1,111, 1,124, 1,119, 1,120, 1,152 and 1,169 MiB. So it is neither
flat nor within a gigabyte, and 50 million were not run. We suspect the rows of slots, which grow to the longest period ever booked and never shrink, in four copies.

## Four sites

One run of `bench/scale/sites.py`, before the last change to memory:

| | One site | Four | Ratio |
|---|---|---|---|
| A decision, p50 and p99 in ms | 2.1; 8.7 | 4.2; 29 | 2.0; 3.4 |
| The slowest repair of 40 edge nodes, ms | 118 | 183 | 1.55 |
| Memory, MiB | 802 | 2,357 | 2.9 |
| A restart, s | 0.7 | 4.3 | 6.2 |
| The load, s | 2.0 | 25 | 12 |

Only memory meets its aim. From reading, two costs grow with the plant. A plan needs every switch's distance to its sink, and the cache of those tables holds
all of one site's but few of four sites'. And the leader looks at every part for each ruling, 20 times a second. Neither was measured by itself or changed.
