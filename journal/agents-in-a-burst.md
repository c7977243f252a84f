# A thousand agents and a burst, on one machine

The site at 20,000 changes a second waited 11.7 s at the 99th percentile. We had blamed the start probes (`speed.md`). They were
one cause of five, and not the largest. All figures are from a 32-core AMD EPYC virtual machine, with 1,000 agent processes and 1%
of the frames unless they say otherwise. Most runs shared it with compilers, and the same idle cluster cost anything from 7 to 11
cores as the host's other tenants came and went. So small changes were compared inside one cluster, each variant on a random share
of the agents. Single runs of the burst say only what is roughly true.

## The steps

The first useful table was each thread's time running and its time waiting for a core, from `schedstat`. A thread whose two add
up to 1 is the limit, however little it runs.

| Step | Agents' cores, idle / burst | p99 to `admitted` | The limit then |
|---|---|---|---|
| Before | 13.9 / 20.0 | 14.2 s | The client: it ran 0.35 and waited 0.65 |
| Fewer neighbours, probes on the tick | 11.0 / 15.6 | 10.2 s | The same |
| The client given a greater share, as a trial | 12.1 / 18.5 | 1.3 s | The controllers' threads |
| One keep-alive for each neighbour, timer slack, a held feed, three client threads | 10.3 / 13.0 | 2.1 s; 0.9 s on a quieter machine | The controllers' threads: 0.55 running, 0.4 waiting |
| Agents kept off 14 cores, and the controllers held to those | 10.2 / 11.4 | 63 ms | The same, behind their own helpers |
| The helpers at a lower priority | 8.6 / 11.3 | 33 to 45 ms | |

The controllers and the API became faster in the same hours, which is part of the last three rows.

## Idle agents were most of it

With no chain at all the agents took 14 of their 20 cores: 100,000 ticks a second, each on a cold core. A bare C program that
only wakes every 10 ms costs 33 µs a tick here, and 62 µs if it also sends and reads three datagrams. Ours cost about 135.

- **Fewer neighbours.** A datagram goes to each neighbouring process at each tick. `up` had put an area's two switches in different
  processes, so that every edge node's agent had two neighbours or more, and all 100 backbone switches in the first eight.
  Now an edge node's switches stay together: 440,000 datagrams a second became 290,000. The price is that killing that one process
  takes both switches of its area. Faults that name nodes are not affected.
- **One keep-alive for each neighbour.** Looking at each of an agent's 90 ports was an eighth of its time. While nothing is wrong, the
  links to one process are now sent as one ready-made list, and a receiver with the same list notes one time for all. A digest would be
  shorter, but then two agents with different versions of the plant would lose a tick or two in agreeing to go link by link.
- **Timer slack of 1 ms** lets agents share interrupts: 65 to 51 µs in the C program, and 104 to 97 in ours. A tick's phase is
  arbitrary, so ticks that are all a little late delay nothing.

| Tried, in one cluster | µs a tick, against 97 to 99 | Why not |
|---|---|---|
| No position-independent code; no address randomisation; static libc | 96; 93; 93 | Hardening is worth more |
| Huge pages for the program's text; for the heap | 98; 97 | Nothing, and we had been sure that it was the TLB |
| Sleeping without Asio on four ticks in five | 90 | It would delay repairs |
| No authentication of datagrams, as a bound on any faster SipHash | 92 | Too little for another library |

A longer tick would save more than all of these, and lengthen every outage. We did not try it.

## A flood rides on the ticks

Above 4,000 new grants a second, a controller holds its agents' news for up to 60 ms, and marks the grants so that their probes wake
nobody. The agents' wake-ups fell from 227,000 a second to 120,000, against 114,000 when idle. A chain in the burst is `running` after
about 100 ms instead of 15. News of a displaced chain is never held, and takes along what was.

- *The agent could decide by itself*, but it cannot tell: in the burst it sees some 60 grants a second, and a steelworks' area
  switch may see as many from one client who wants a prompt start.
- *The agent could stop listening to its controller between ticks.* That saves every wake-up for news, and costs a repair 5 ms.
- *A limit on writes a second* was built first: 12,500, with the sessions in a queue. It needs no notion of a flood, but still left
  about 200,000 wake-ups. On paper, a limit low enough to help would have slowed the steelworks from about 1,100 changes a second.

The timers that repeat a probe or a report also woke the source twice for each grant, long after it had started. They now wait for a tick.

## The client

`replay` needs 35 to 45 µs for a request, half of it in the kernel, and beside the agents one thread got 0.4 of a core. It now takes a
thread for each 7,000 events a second. With that, the first 200 ms of the burst set the 99th percentile. The client was opening
its connections then, and we suspected the tables of descriptors: a process with threads waits for an RCU grace period each time
that its table doubles. Tables are now grown at the start, and connections opened beforehand. Together these took the median of those
200 ms from 50 to 5 ms, with 32 agents.

## Cores of their own

Even with several cores idle on average, the controllers' threads waited nearly as long as they ran.

| Placement, on a fairly quiet machine | p99 | Links falsely suspected |
|---|---|---|
| None, but the controllers' sessions favoured | 930 ms | 0 |
| Each agent pinned to one of all 32 cores | 221 ms | 0 |
| Each agent pinned to one of 18; controllers anywhere | 99 ms | 217 |
| Agents anywhere on 21; controllers anywhere | 215 ms | 28 |
| Agents on 20, controllers on 12 | 689 ms | 0 |
| Agents on 18, controllers on 14 | 63 ms | 0 |
| **The same, with planners, API threads and sweepers 8 steps nicer** | 45, 45 and 33 ms | 0 |

An agent that is pinned cannot get away from a favoured thread that lands on its core, and is taken for dead. The same danger is left in
what we chose: with compilers on 12 of the agents' 18 cores, one run had 116 false suspicions, where free agents mostly had none.
So `up` divides the cores only for more than 24 agents a core, only if the agents keep half as much again as they need, and only if
the machine has no other work just then. The steelworks is never confined. On separate machines none of this applies. On a wholly idle
machine, with the final controllers, an undivided run gave 56 ms, and the divided ones beside it 33 and 42.

At first the agents were moved once the cluster was ready. Beside compilers that caused 6,300 to 8,400 false suspicions at once, we think
because tasks that are moved in their sleep all wake on the first core that is left to them. Moving them before the controllers start
made it 150 to 500.

## With the leader and 100 nodes lost

The repairs took under half a second, but the report said up to 3.9 s, and there were false alarms that the plain burst did not have.

- **The alarms followed the tables.** From 1.5 s after its election the new leader hands its 500 agents on, and nearly every agent that was
  accused had just logged a new table. We suspected the write to the log file. Timing the agent's loop showed 10 ms of work with 350 page
  faults, which 18 pre-emptions stretched to nearly 50 ms. Keep-alives already carry the sender's recent stalls, so an agent that has just lost
  its controller now announces one in advance, by the size of its table, for a second at most. Without that, nine runs had 101 to 1,812
  false suspicions; with it, three had 40, 0 and 0, and three on a much busier machine 140 to 511. Loading a table in parts would
  remove the stall itself, but a table is one message, and we did not split it.
- **The 3.9 s were the report's.** We printed the histories of four such chains. Each had been running clear of the failed nodes within a
  second, and met a false alarm later. The report knew that case only if the fault had displaced the chain, and no move was under way.
- **The record lagged.** `replay` parsed all three controllers' event streams on one thread, and saw repairs at 830 ms whose frames
  were back after 240. It now skips a line that another stream has already brought.

## The cost of a frame

With 30% of the site's frames, a frame cost the agents about 5.6 µs, and the largest part was taking one from a datagram: a chain of six
cache misses. Arriving frames now wait for up to 31 others while each link of that chain is prefetched, and the tick prefetches
ports and hosts too. In one cluster that took an agent from 222 to 172 µs a tick, of which about 95 are there with no frames.
Huge pages for the heap would give 159, for 3 MB more in each agent; not taken. All of the site's frames would still need about 27 cores on top
of the idle 10, so they do not fit on this machine.

## Where it ended

`bench/scale/run.py burst burst-with-faults frames`, at `469f951` unless marked.

| Run | Result |
|---|---|
| Burst, idle machine | p50 7.5 ms, p99 41 ms; over 13 ms after the last event was due; no refusal and no false alarm. Earlier that day: 33 and 42 ms |
| Burst, beside 9 cores of other work, so undivided | p99 888 ms; over 0.4 s late; no false alarm |
| With faults, two runs | The slowest repair 562 ms (other work beside it) and 374 ms; none revoked, no false alarm, no healthy chain lost a cycle; p99 464 and 307 ms |
| A frame on the site, two runs | 3.6 (earlier) and 3.2 µs |
| A frame on the steelworks, with 524 agents | 3.4 (earlier) and 5.7 µs: a small difference of two noisy figures, about 7 or 8 cores less 6 |

The margin is thin. The controllers' own threads are three quarters busy in the burst, and the agents still take 9 to 10 cores to do nothing.

## Time slices

With the pinning gone, the burst had a p99 of 44 and 72 ms on an idle machine. Nothing is full: the agents take 13.5 cores and a controller 3, but each of a controller's threads
waits for a core about as long as it runs, and the API's loops three times as long. Agents ask the kernel for slices of 300 µs, which lets them take a core when they wake. The controllers had the
default. So we guessed that shorter slices for the controllers were the cure: 100 µs, and 300 for the nicer threads. The settings were flipped every 0.6 s in one run, with `replay`'s own.

| p50; p99 to `admitted`, ms | Default slices | Short |
|---|---|---|
| 1,000 agents | 11.1; 31 | 10.2; 33 |
| The same, with the agents held to 18 cores and the controllers to 14 | 7.0; 27 | 6.2; 22 |
| 2,000 changes a second and 4 agents, beside compilers, with 100 µs for all threads | 4.6; 19 | 2.1; 8.3 |

**The guess was mostly wrong for the burst.** The slices stay for the last row and the 8% of the median. The saturated rate did not move, on 8 cores or 32.
Two plain runs of `bench/scale/run.py burst` then gave a p50 of 20 and 11 ms, and a p99 of 60 and 36. **The aim of 20 ms is missed.** Even cores of their own do not quite reach it, so the pinning stays deleted.
On a host that withheld much of the processors' time the burst collapsed twice, with hundreds to thousands of false alarms and waits of 20 s. The agents' idle ticks are what would have to get cheaper.
