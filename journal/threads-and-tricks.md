# Threads and tricks, measured one at a time

A controller had 22 kinds of thread, and tricks that had been measured only together, or within the noise. The rule: one stays if it gains 5% of the
rate or of a wait, on 8 cores or on 32.

## How to see 5% through 20% of noise

Two runs of one program differ by up to a fifth on these virtual machines, so [the earlier verdicts](splitting-the-thread.md) of "none" and "about 1 µs" said
little. This time every trick got a switch in a shared page of memory, which a script flipped **while one cluster ran**: 22 settings in random order, 0.3 s
each, of which the first sixth was left out. Each interval's rate is divided by the mean of the 25 around it. Two of the settings were the same, and they
differ by 0.0 and 0.4%. The standard error of a row is 0.7 to 1.5%.

The load is `hollowmere bench --part rate` at a28321f, on an idle AMD EPYC machine. On 32 cores there were 1,024 clients, three clusters and 30 intervals for
each row: 46,400 decisions a second, a p99 of 51 ms, and 341 µs of the three controllers' time for each. On 8 cores there were 512 clients, twelve clusters and 77
intervals: 16,600, 67 ms and 315 µs.

| Switched off; the change in % | Rate, 32 cores | p99 | Rate, 8 cores | p99 | Processor time, 32 and 8 | Verdict |
|---|---|---|---|---|---|---|
| The courier | -4.2 | +5 | +1.9 | +1 | -2; -1 | Deleted |
| The two readers | -2.7 | +1 | +0.9 | 0 | +2; +1 | Deleted |
| The wrapped `operator new` | -1.8 | +3 | -1.9 | 0 | +2; +3 | Deleted |
| The page toucher | +0.3 | 0 | -1.9 | +4 | 0; +2 | Deleted |
| The sweeper | -0.9 | 0 | +0.7 | +1 | 0; 0 | Deleted |
| The second archiver | +0.6 | -3 | -1.8 | +1 | 0; +4 | Deleted |
| Half of the API's loops | +0.6 | 0 | +0.7 | +4 | 0; -2 | Deleted |
| Three quarters of them, where there are eight | +0.9 | -10 | | | -2 | Not quite: one client may send everything to one controller |
| Prefetch: calls, plans, proposals and starts | -1.0 | +8 | -0.1 | -2 | +2; +1 | Deleted |
| Prefetch: the planner's routes | -0.4 | +1 | -1.7 | +11 | +2; +3 | Deleted |
| Prefetch: the agents' news | +1.8 | -2 | -0.9 | +5 | -1; +1 | Deleted |
| Prefetch: a status's names | -0.8 | +2 | -2.0 | +5 | +1; +3 | Deleted |
| Prefetch: the ledger | -9.6 | +7 | -3.7 | +5 | +4; +5 | **Stays** |
| Prefetch: the planners' copies | -4.6 | +9 | -5.6 | +8 | +10; +8 | **Stays** |
| Prefetch: the archives | -0.5 | +2 | -4.0 | +9 | +5; +7 | **Stays**, since one archiver now does the work of two |
| Applying the log in slices | +0.5 | -2 | +2.0 | +2 | -2; -1 | Stays, but not for speed |
| A follower of three commits by itself | -0.1 | -1 | -0.1 | 0 | -1; 0 | Stays for real networks |
| The first four, the second archiver and the slices | -7.4 | +10 | +5.1 | -8 | -1; -3 | |
| All prefetches but the ledger's | -6.2 | +11 | -8.4 | +9 | +14; +14 | |

The p99 of an interval is the noisier figure. Rows that can hardly touch it move it by 5 to 10%, so no verdict rests on it alone.
One client's median wait of 1.25 ms moved by 3% at most for any of the courier, the readers, the sweeper, `operator new`, the prefetches and the commit.

- **The slices** gain nothing, and the comment that said they break up convoys was wrong. They are what lets heartbeats and peers be heard during a backlog.
- **The commit** saves a round trip, which loopback does not show. It was deleted once on such a measurement, and
  [cost 15% on separate machines](heartbeats-by-relay.md#one-round-trip-in-each-commit).
- **Two threads for the agents** cannot be flipped. With one, the site's burst with 1,000 agents collapsed: a p99 of 2 s against 44 to 72 ms, in one run. They stay.
- **Huge pages** did nothing for that burst in one run. They stay on [the earlier 20%](speed.md#from-one-etcd-to-two) at saturation.
- The archiver has taken over the sweeper's rare jobs: freeing a replaced ledger or plant, and logging verdicts. The allocator's own thread, which the page toucher started
  in passing, is now started by name.
- The other threads are there so that one kind of work cannot wait for another: a disk, a search, a name server. The saturated rate cannot judge them, and they were not flipped.
  Nor were the prefetches in an agent's table and frames, which gained 23% [when they were built](agents-in-a-burst.md#the-cost-of-a-frame).

## All deletions together

404db16 against 6abdfb0 with the changes to the queue and the allocator that followed, and with short time slices off. `hollowmere bench --part rate outage`, in turns,
with the seeds 1 to 3. On 8 cores two clusters of each ran side by side.

| | Before | After |
|---|---|---|
| Decisions a second, 32 cores and 1,024 clients | 50,200; 51,600; 48,900 | 47,400; 47,500; 49,400 |
| Their p99, ms | 50; 52; 54 | 70; 51; 48 |
| Decisions a second, 8 cores | 18,500; 18,500; 19,000; 18,300; 16,800; 16,500 | 18,700; 18,500; 20,500; 20,200; 17,600; 18,200 |
| Their p99, ms | 65; 61; 62; 71; 71; 74 | 60; 56; 56; 56; 62; 67 |
| Outage p99, ms: one node | 80; 80; 80 | 80; 80; 70 |
| Eight nodes and the leader | 100; 110; 100 | 100; 120; 110 |
| A switch | 140; 130; 140 | 130; 130; 120 |
| An area | 170; 140; 150 | 150; 140; 170 |

**So it is not quite "no worse": the mean rate is 4% lower where cores are plenty, and 6% higher where they are short.** The helpers did buy a little on an idle
32 cores. Four kinds of thread fewer were judged worth that, since a plant's controller has few cores. Chains held were not measured again.

An earlier try at this comparison says nothing. The host withheld 29 to 893 s of processor time in each run, most of it from the new version's, and rates
on 32 cores were 44,300; 36,300; 22,100 before and 14,400; 19,100; 21,900 after. In the runs above it withheld 1 to 8 s.

## A fault in a call

An exception in any of the API's threads ended the process, so one bad read stopped each controller that was asked. Those threads only read views.
Such a call now gets 503 `internal_error`. It was 500 at first, but clients of 0.2.0 know only 503 as "the outcome is unknown: retry with the same key". The tests fail on that reason, since a retry would hide it. And a task that belongs to no call is logged and dropped. A failed `CHECK` still stops the process.

A search for copied lines and unused functions in `api/` and `server/` found none worth a change.

## The rules in 0.7.0

### Each thread of a controller

| Name, as `top -H` shows it | Nice | Work |
|---|---|---|
| `replica` | 0 | Raft and its sockets. If `controller`, `decider` or `judge` is stuck for half a second, other than computing within one entry, it gives up the lead. |
| `log-writer`, `snapshot-writer` | 0 | Append and sync, in groups; encode snapshots straight into their file. |
| `controller` | 0 | Applies the log, reads what the agents have last said, and wires the cores. |
| `decider` | 0 | On the leader, applies commands and encodes their effects. Elsewhere it follows the log, so that its controller can lead at once. |
| `judge` | 0 | On the leader, [turns the agents' words into verdicts](../docs/internals/failures.md#how-the-leader-judges). Elsewhere it only follows the changes. With `--planners 0`, `controller` does that too. |
| `plan-repair` | 0 | Repairs and drains, against the ledger alone: a held plan may yet be turned away. |
| `plan-admission` | 3 | Requests of up to 8 puts. Each has a few milliseconds of work queued, and single requests go before a changeover's. |
| `plan-background` | 10 | Larger atomic changeovers and dry runs, making room and advice, each on a thread to itself. They report progress and have no time limit. |
| `agents`, `api-loop`, `api-accept`, `lookup` | 0 | The agents' and the clients' sockets, TLS, parsing and host names. `agents` also makes each agent's news, and [answers its heartbeats](../docs/internals/failures.md#heartbeats). It uses two threads, and one more for each 1,000 agents, up to eight or three quarters of the cores. |
| `gossip` | 0 | The other controllers' messages that grow with the plant, such as who was heard and the sinks' counts. They have connections of their own, so proposals and pings never wait behind them. |
| `tables` | 0 | Makes the agents' slices and tables. |
| `handshakes` | 10 | Computes the agents' [TLS handshakes](../docs/internals/failures.md#when-controllers-fail-too). |
| `api-feed`, `api-history` | 3, 10 | The event streams, live and from the past. |
| `api-pool` | 3 | Large bodies and replies. |
| `api-huge`, `api-search` | 10 | Backups, plant changes and the history; what-ifs. They read a view. Tokens that only read have threads of their own. `what-if --all` uses up to half of the cores, and as many threads as fit into 512 MiB. |
| `log` | 0 | Writes the log, so that no other thread waits for its reader. Agents have one too. |
| `credentials` | 0 | Reads certificates and tokens again when their files change. |
| `archiver` | 3 | Encodes and compresses the decisions, retired statuses and older revisions that are kept. Takes the fingerprints, builds the next plant, logs verdicts and frees large things. |

Each planner thread has its own copy of the bookings, so a lane has fewer threads where its copies could take more than 512 MiB. An idle
background thread lets go of its copy. In a flood of changes only one repair thread keeps its copy up to date.
