# Planner lanes: no search beside the log

## The problem

The thread that applied the log and heard the agents also planned: lone requests, every repair, and on the leader each plan that
had lost a race. With no planner threads, the default on two cores, it planned everything. A dry run of 10,000 puts stopped all
clients for 3 to 5 s. On a site of rings, a few false alarms kept the leader planning for a minute, and it was never replaced,
since its Raft thread lived. A plan could reach the log in four ways.

## How a planner follows the ledger

| Option | Outcome |
|---|---|
| Give each job a view, and let the planner compare it with the last | The neatest, but not built. After each view the ledger copies a chunk of 128 pointers for each change. That had once cost 8% of the thread with views only for health probes. |
| A list of booked and released grants, shared by all workers | Chosen. Views are taken only for jobs that ask, and to load a planner. |
| Lend the admission planners to repairs | Not built. It saves copies, but then either waits for the other. |
| Cut long jobs into slices | Not built. A dry run's trial bookings would lie in the planner while others plan. |

So each lane has its own threads, a long job has a thread to itself, and the kernel does the slicing, by niceness. Niceness cost
nothing that we could measure on an idle machine (48,900 decisions a second with it, 49,500 without).

**Wrong guess: repairs should see plans in flight.** The ledger may turn such a plan away for the very chain that is being
repaired, which would then be revoked for room that nobody got. The repair lane mirrors the ledger alone.

**Wrong guess: queue as many jobs as a thread has just finished.** That was meant to keep a lone request from waiting behind 128
refusals of 10 ms each, with no clock in the workers. But when the controller's own rounds grow long, such a queue gains only one
job a round. The host now times each job, and a queue holds 8 ms of work.

## One way into the log

The leader no longer plans a loser again, so nothing guarantees a winner by construction. Two cases could starve.

- **A follower's single request on a hot link.** All planners want the same best gap, and the leader is nearer the log. Sending
  such a request to the leader unplanned would have been a second way in, with its own argument for at most once. Instead, after
  three losses it tries a random phase.
- **A large changeover,** which needs thousands of slots to stay free at once. Holding its room on all controllers would make them
  refuse others for room that nobody has yet. Instead they see its loss in the log, and make competing plans wait. In
  `controller_test` it is then admitted at the second attempt; without the rule it is not.

Preferring different nodes on different controllers is what keeps races rare: 4.4% of plans lose at saturation with it, and 15.5%
without. The leader's hold on followers' plans changes that by 0.2 points at most.

## Memory

Every planner has all the slots, and lanes mean more planners. With 20,000 slots, a 10 ms grant was written 250 times into each
row, so a new plant took each controller 2 s and 3 GB. We first meant to hand the rows from the old planner to the new. But the
waste was in the rows: each is now as long as the least common multiple of the periods booked on it. A plant with long periods on
every link gains nothing from that, so a lane also has fewer threads where its copies could pass 512 MiB.

## Long calls

| Option for progress | Outcome |
|---|---|
| 202 and a job to poll | Not built. It changes every client, and a job would live on one controller only. |
| Lines of progress in the body | The status is not known when the body begins. |
| `102 Processing`, if the client asks | Chosen. Python's client takes an unasked 102 for the answer. A failed write also shows that the client has gone. |

Watchers that do not read were given a limit of unsent bytes in the kernel, and smaller pieces of history when they are many.
With only the first, 5,000 of them cost the controller 1.5 GB.

A drain's answer ran a whole what-if to tell the stuck chains from the moving ones, over 30 s for 400 nodes of a full site. Only the
leader's memory knows which chains it has given up on. So a large drain now counts all as moving until it comes to rest.

## A stuck leader

The controller's thread marks each round, and the replica gives up the lead after 500 ms without a mark. It counts on the
replica's awake clock, so a stall of the whole machine causes no election. `test_long_jobs.py` freezes that one thread with `ptrace`.

## The speed tricks, one by one

`hollowmere bench --part rate` on an idle machine of 32 cores, each trick switched off by itself. Three runs; the host was
disturbed in the later part of the third.

| Switched off | Decisions a second | Gain of the trick, by medians | Kept |
|---|---|---|---|
| Nothing | 48,900, 48,900, 49,300 | | |
| The courier thread | 51,200, 50,800, 41,500 | none | no |
| The entry reader thread | 49,600, 49,100, 41,500 | none | no |
| Prefetch for encoding and freeing | 51,300, 50,100, 45,400 | none | no |
| Prefetch before the ledger applies | 46,300, 44,900, 39,500 | 9% | yes, one call in the loop |
| Prefetch before a planner follows | 47,200, 46,600, 44,700 | 5% | yes, one call in `mirror.cpp` |

Held start reports cut the median wait of a client that sends without a pause from 1.56 to 1.47 ms, and its p99 from 3.0 to
2.8 ms. They needed four requests within 3 ms of each other, which a steelworks at 8 a second never sends, so they went. Unchecked
plans are now the only way, so the gauge that chose between the ways went, and so did the backlog of the controller's own planner.
Neither could be measured by itself any more.

**Following costs more than planning.** In a flood each planner books every change, and eight planners did so eight times. With one
repair planner instead of four the rate rose from 48,900 to 52,500, so the others now rest during a flood, [except on the leader](loads.md#how-planners-follow). On a second, noisy host,
whose one calm round had 42,000 as its base, two admission threads instead of four gave 46,100 and lost fewer races (3.5%), and
prefetching a chain's entry among the bookings gave 44,600.

## Where it stands

`bench/bystander.py` on the idle machine: the p99 of another client's reads and puts, in ms, one run each.

| Job | All cores | Two cores for each controller |
|---|---|---|
| A dry run of 10,000 puts (2,935 and 2,928 before, on two cores) | 4.8, 2.4 | 6.1, 4.8 |
| A changeover of 10,000 puts | 3.5, 28.9 | 6.9, 34.9 |
| A stuck drain | 5.6, 7.9 | 4.0, 3.3 |
| 5,000 watchers that do not read | 1.7, 2.1 | 4.6, 4.7 |
| A camera added to 4,000 edge nodes with 20,000 slots (250 MiB at the peak) | 4.4, 23.9 | 4.8, 17.2 |
| `plan` of 30,000 standby chains | 2.6, 3.3 | 3.0, 3.9 |
| Ten backups | 10.5, 13.0 | not run |
| A drain of 400 nodes, which took 52 s | 7.3, 8.5 | not run |

**The rate missed its target** of at most 10% below the old design. It was 48,900 against 62,900 in the runs above. Later, with
protection and frame rates in the ledger too, it was 37,200 to 39,600 against 53,600 to 65,300, on a host that kept the new build
waiting for its cores much longer. The controller's thread is the limit: 19 µs for a decision against 12, spread over many small
items. Bringing the courier back gained nothing there, nor did prefetching the ids of waiting requests. One item was found after
that run: each health probe listed all agents, and clients probe when answers are slow. What mending it gains is not measured.
