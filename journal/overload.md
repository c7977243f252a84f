# Overload, advice and sick controllers

## The problem

Queues were limited by count: 20,000 requests, which for protected chains is 17 s of work. At twice the sustainable load, clients that wait 2 s got
no answer at all. Advice on a refusal ran on the admission planner, ahead of everybody's puts, and took up to 1.6 s. A leader that got a tenth of a
core stayed leader, and a follower 30,000 revisions behind said that it was ready.

## Shedding

| Option | Why it lost |
|---|---|
| Refuse while the oldest request is 100 ms old | On paper it swings: at five times the load it lets in five times its limit before the oldest is old enough. And 256 patient clients of protected chains wait 73 ms in a healthy cluster. |
| Drop at the head of the queue | The 429 comes late, after the wait that it should have spared. |
| **Length divided by measured pace, at most 0.5 s** | Chosen. The 429 is immediate. |

The pace is measured only while a queue stands and there is a quorum, and is forgotten when the queue empties. Otherwise a slow spell of protected
chains would shed the next burst of cheap ones, and an election would shed everything. The steps of a changeover are never shed, since they come
through a window of their own. Tokens and maintenance go to the front.

Puts whose clients have gone were still planned at first. [They no longer are](less-work.md#a-requests-waits).

## Advice

| Option | Why it lost |
|---|---|
| Only on dry runs | Simplest, but a script that reads `chains` in a refusal would never get it again. |
| In the background, beside the commit, and added to the answer if it comes within 10 ms | Built first. The log then has the plain refusal, so a key gave two different answers, and `test_contract` failed. |
| **In the background; the refusal is logged with it, or after 10 ms without** | Chosen. So it does delay its own decision, by that much. `apply` asks again by a dry run. |

The old ration charged an estimate, which protected chains exceeded sixteenfold. It now charges ten times the measured time. My first draft had one
ration, so the advice that came too late for a change used up what the following dry run needed. There are two.

Making room now counts as a long job, so one background thread stays free for small changeovers. Each large changeover has its own right of way;
one used to erase another's.

## Sick controllers

Peers cannot see starvation: a leader that is stopped for 90 ms in every 100 still answers within their 180 ms. So each member judges itself, by
how late it is woken and how long a sync takes, and says so in its headers. It stands aside only while a majority says that it is well, so an overloaded
machine that hosts all three causes no elections. "Well" has to be much stricter than "not ailing": with one threshold, three equally slow disks
elected a new leader, because the leader noticed its own a heartbeat before the others did. A sick member only campaigns later, and never refuses to, since the well ones may not hear each other.

I first let a follower with a slow disk serve until it really lagged. It looked fine for 8 s, until the leader's window of 4 MiB was full. The requests
that arrived in the half second before its lag showed then waited 2 s: p99 1,682 and 2,000 ms. Now one rule covers both ailments.

## Measured

All runs had a 32-core AMD EPYC virtual machine to themselves. Where both are given, 0.2.0 (796ca03) and the new version took turns, three times each.

### Too much load

`bench/overload.py --seed 78 overload`, at dcb0b65. The load is a multiple of each run's own peak.

| | 0.2.0 | New |
|---|---|---|
| Peak, decisions a second | 6,582; 5,739; 5,553 | 5,258; 4,826; 4,572 |
| Twice that: decided in time, of the peak | 0; 0; 0 | 80; 70; 81% |
| p50 and p99 of those decisions, ms | | 479 to 521, and 1,287 to 1,559 |
| p99 of a 429, ms | None came in time | 85; 64; 51 |
| Clients that gave up | All | 897; 0; 0 |
| Five times: decided in time, of the peak | No result within the 80 s that I allowed the script | 47; 43; 50% |
| p50 and p99 of those decisions, ms | | 625 to 649, and 1,711 to 1,933 |
| p99 of a 429, ms | | 420; 1,081; 462 |
| Clients that gave up | | 476; 497; 22. The first run also had 1,707 answers of 503. |
| Repair of one chain, s | | 0.14; 0.21; 0.24 |

The collapse is gone, but **the aim of 90% is missed at both loads, and that of a 429 within 100 ms at five times**. A likely cause is that some 20,000
refusals a second share two cores with the planner. That was not profiled. Decisions also wait up to four times the half second that shedding aims at.

**The peak itself is 16 to 20% lower than 0.2.0's** in each pair, and the ranges do not overlap. [It was in the booking](less-work.md#why-it-had-fallen-below-020), and is mended.

The first form of this case moved 2,400 fully protected chains, with controllers on 4 cores. It had no stable peak, so it was rewritten.
0.2.0 made 87 to 98 decisions a second, and had no goodput at five times that. The new version's peak was 3,403, 9,568 and 2,559, with 429s at a p99 of 7 to 13 ms
and no timeouts. The exception was 48,000 a second offered: the Python clients were saturated, 21,587 timed out, and a repair was seen only after 7.7 s.

### Crowds and sick controllers

| `--seed 77 refusals`: another client's p99 beside 64 refused ones, ms | 0.2.0 | New, before refusals waited 10 ms for advice |
|---|---|---|
| No protection | 36.7; 31.7; 35.9 | 6.3; 6.6; 6.9 |
| `"protection": "edge"` | 53.6; 80.3; 90.0 | 10.4; 10.6; 11.0 |

With that wait, at fea730f and with `--seed 78`, it was 6.2; 5.9; 6.6 ms, and 11.3; 10.6; 10.8 ms with protection. The refused clients' own p99 was 7 and 18 ms.

The other cases ran with `--seed 78` at dcb0b65, once each. They were not run on 0.2.0.

| Case | Result |
|---|---|
| `starved`: p50, p99 and the longest, ms | The leader: 1.4, 3.8, 7.6. A follower: 1.4, 3.5, 6.3. All were admitted, and both were named `starved`. |
| `slow-disk` | The leader: 1.7, 3.9, 37. A follower: 1.7, 4.0, 7.2. All were admitted, and both were named `slow_disk`. |
| `make-room` | The other client: 1.4, 3.6, 11 ms, and 85 ms for a changeover of 20. The crowd got 146 refusals, the slowest after 7.4 s, and 60,077 answers of 429. |
| `changeovers` | All four were admitted, in 3.6 to 6.1 s. |

### What it did to the main job

`hollowmere bench --seed 7107 --part outage waits rate --clients 1024`, and `--part held` at eeca186. No run revoked a chain.

| | 0.2.0 | New |
|---|---|---|
| Chains held on the tree | 4,528; 4,545; 4,519 | 4,521; 4,542; 4,522 |
| On the ring | 1,158; 1,151; 1,156 | 1,151; 1,156; 1,162 |
| On the line | 1,152; 1,148; 1,150 | 1,148; 1,147; 1,149 |
| Outage p99, ms: one node | 80; 80; 70 | 80; 80; 80 |
| Eight nodes and the leader | 110; 110; 120 | 110; 120; 120 |
| A switch | 140; 140; 140 | 140; 140; 140 |
| An area | 140; 160; 140 | 160; 150; 150 |
| One client to `admitted`, ms: p50 | 1.8; 1.9; 1.7 | 2.0; 1.7; 1.8 |
| p99 | 3.4; 4.2; 3.5 | 3.8; 3.4; 3.7 |
| To `running`: p50 | 4.2; 4.6; 4.2 | 5.7; 4.3; 4.4 |
| p99 | 7.8; 8.4; 8.1 | 9.1; 8.6; 8.0 |
| Decisions a second | 47,335; 47,305; 51,033 | 43,029; 47,961; 43,046 |
| Their p99, ms | 59; 55; 89 | 58; 55; 59 |

The median rate is 9% lower, though the ranges overlap. The rest is within the runs' spread.

## From half the peak to most of it

Three things took the goodput, and the first guess was only one of them.

1. **A refusal cost as much as half a put.** It was parsed, checked against the plant, handed to the controller's thread and handed back. Now that thread
   publishes after each round how many puts still fit, and the API counts that number down before it parses. A flag in place of the number would let
   in a whole round's arrivals each time it cleared.
2. **Retires stood in the puts' line.** A thread's time for each put had risen, though it did nothing new. We think the cause is that a chain that waited half a second for its retire was started and drained, and
   made the plant fuller meanwhile. The line's pace also swung between waves of cheap and dear requests. Each kind now has its own line and pace, and retires get
   four turns to the puts' three.
3. **The load generator** takes 2 cores at twice the peak and 5 at five times, and was free to run on the controllers' cores. The script now keeps it and the agents off
   them, and turns Python's collector off. **Wrong guess:** that this was most of the loss. The old program did little better with it, and the new one no worse without.

| `bench/overload.py --seed 78 overload` | Peak | Decided in time at twice; five times | p99 of a 429, ms | The host withheld |
|---|---|---|---|---|
| Before, with the old script | 5,772 | 65; 36% | 72; 614 | Little |
| Before | 3,649 | 82; 41% | 42; 1,448 | Much |
| Shed before parsing | 6,094 | 89; 57% | 18; 367 | Much |
| The same, with the generator free | 4,148 | 98; 73% | 18; 42 | Much |
| The same, with short time slices | 4,723 | 80; 67% | 16; 189 | Much |
| **And a line for retires** | 6,512 | 110; 91% | 17; 51 | Little |
| | 6,212 | 101; 80% | 22; 55 | Little |
| | 6,643 | 95; 85% | 22; 56 | Little |

The middle rows are single runs on a disturbed host, so they do not say what each step gained. In the last three no client gave up, decisions had a p99 of 0.8 to 1.3 s, and the
repair took 0.21 to 0.31 s. They were taken on 6abdfb0 with these changes, before protected chains became cheaper to book. More than 100% is possible because a standing queue makes larger batches than 280 clients do.

**Five times the load still misses 90% in two runs of three.** The API's loop takes 37% of a core there against 20% at the peak. That is about 20 µs for each of 9,000 refusals a second, and 9% of a
controller's two cores. A higher peak makes that share larger. Reading the sockets in batches while shedding might halve it, and was not tried.

## A full link

Streams, lists and tables competed with Raft as equals. A limit on the streams' bytes needs the link's speed, which a controller does not know. The kernel does, so the sockets
now carry priorities: the log and the controllers' messages first, then agents and short answers, then streams and long lists. The thread that writes events is also nicer.

| `bench/full_link.py`, on a busy machine | Admitted in time, of 4,000 | p50, ms | p99, ms |
|---|---|---|---|
| Before | 905; 1,016; 1,405 | 2,000; 2,000; 1,499 | The clients' 2 s |
| After | All | 4.4; 4.2; 4.8 | 13; 13; 22 |

This helps only where the queue is the host's own and heeds the priority, as `pfifo_fast` does. `fq_codel` and a switch's queue do not. An agent's table shares its connection with its news, so it yields to the log alone.

## The rules in 0.7.0

Requests wait for their planner in `admission/queue`, which measures how fast they get their turn. Puts and retires have a line each, and a new one
gets 429 at once if it would wait more than half a second at its line's pace. After each round the API learns how many puts still fit, and turns
the rest away unparsed. The steps of a changeover are never shed, since they come through a window of their own. A put whose client has gone is dropped at its turn.

Verdicts and repairs wait in the leader's line behind the requests before them. So for 2 s after one is proposed, the decider sends back every put and retire that has waited there for 0.1 s,
and its controller proposes it again. One request cannot be cut short, so an atomic changeover is limited by the slots that it books (`admission/weight.h`).

When a controller's own link is full, the kernel sends the log and the controllers' messages first, and streams and long lists last. That
takes a queueing discipline that heeds `SO_PRIORITY`, such as `pfifo_fast`. Whatever the discipline, event streams wait while they have over 8 KiB in that queue. The leader stays on a full link too: its heartbeats take two connections, and while a proposal takes over 200 ms,
a connection that was told 429 is not read for a second.

*Advice* is what a refusal for lack of room says beyond the planner's reason: who holds the room, and whether `make_room` or `interrupt`
would help. It reads every grant, so `admission/advisor` gets it by a dry run on a background thread. A change waits 10 ms for it, or not at all
above 10,000 chains, and a client's dry run 5 s. The refusal is logged only then, so that a retry gets the same answer. Advice for changes may take a tenth of a
thread's time, and so may that for dry runs. Beyond that, refusals go without.
