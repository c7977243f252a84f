# Following the bottleneck

The aim was an admission that costs less than a bare put in etcd: half its wait, and twice its rate. Today's figures are in
`first-figures.md`. This is how they came about. Rates are for the site at saturation, with three controllers.

## A fair peer

etcd's JSON gateway would have slowed it, and a Python client would have measured Python. So `h2load` speaks its gRPC,
straight to the leader, and the rate is read from etcd's own revision. It is given its best of three loads. Our client
takes turns at all three controllers, so two requests in three pay a hop that etcd's do not.

## The rate

**Wrong guess: the leader.** We expected consensus or the disk to be the limit, and then a leaderless design to be the cure.
The first profile had the replica and the log writer at 5% of a core each, and the controller's own thread at 88% on the
leader and 63 to 70% on the followers. Every controller applies every command, so the limit is the same with no leader at
all. Only splitting the ledger lifts it (`ten-times.md`). Until then the rate is one over the time that this thread
spends on a request.

| Step | Where the thread's time went | Change | Afterwards |
|---|---|---|---|
| `baseline` | 45 µs a request on a busy machine. A quarter was planning again what had lost a race. Most of the rest was cache misses, one after another: id, status, grants, hops, slots. | | 19,400 a second there; 34,500 on a quiet machine |
| `73f9236` | | Each step of that walk is prefetched for a whole batch. Workers share one list of updates, where each had a copy. A leader keeps its entries decoded. The planner had also become quicker. | 29 µs; 27,800 on the busy machine |
| `a78bfdb` | Races 10%, booking slots 14%, the codec 8%, judging a healthy plant 5%. | Controllers prefer different nodes under a crowd, and a loser tries its own switches first. The encoder writes through a buffer. A hearing without a complaint returns early. | 41,800 on the quiet machine |
| `affc137` | 8% in copying chunks of the ledger, seen only under a backlog. | A client probes `/healthz` when answers are slow, and each probe froze the ledger, so a backlog fed itself. Probes no longer take a view. | 38,700 to 44,200: no gain at saturation that stands out from the noise |

Preferring different nodes could have cost chains, which count for more than speed. On a live cluster `fill-compute` held 4,557
with it and 4,562 with no planner threads, which do not use it; `schedule`, with no races at all, holds 4,580.

**The compiler dropped some prefetches.** GCC takes a function that only prefetches for one without effect. Until `105822c`
the grants and hops were never asked for; putting that right made no difference that we could measure.

**A busy machine misleads.** The gain from `baseline` to `73f9236` looked like 43% beside other work, and all the steps up to
`a78bfdb` together were 21% on a quiet machine: neighbours evict the cache, so they inflate exactly what prefetching
cures. Later steps were judged only on the quiet one.

**What was left was flat.** No function had more than 7%. We concluded that twice etcd needed a second thread in the core, which
would break the rule that the simulation rests on, and stopped. That was wrong, as the next section shows.

## From one etcd to two

A chase of pointers through 512 MB takes 680 ns a step on these virtual machines, and 240 ns on huge pages. The same reads take 11 to
43 ns each if they are asked for ahead. So the thread's time is the number of misses that it waits for one by one, and not its
instructions. Each row is from a fresh, idle machine, with the row before it measured there in turn. The machines differ by a quarter, so
only the pairs compare.

| Commit | Change | Before | After |
|---|---|---|---|
| `d67186a` | Every path takes 32 requests through each step together: arrivals, workers' plans, reports of starts, expiries. The own planner follows in bulk. A link's load, capacity and number share a line. The index of live chains shrinks from 40 bytes an entry to 8. Kept decisions are encoded and freed elsewhere (`c3e86d2`). | 41,400 and 43,000 | 48,400 and 48,800 |
| `bcc9b50` | Huge pages for large heaps. (Measured by the allocator's own switch, before it was built in.) | 48,400 and 48,800 | 58,500 |
| `6badab5` | A worker's plan goes to the log unchecked, and the own planner is kept up by another thread. | 50,900 | 60,400 and 61,100; etcd 33,300 to 35,100 |
| `32c6a39` | Followers decode entries, and all wake other threads, off the controller's thread. The leader appends a proposal's bytes as they came. | not measured | 53,800 to 61,000 on a slower machine; etcd 26,400 |

**Doing less beat doing it faster.** Each plan was booked in the own planner's picture at its origin, checked there, and checked again by
the leader, only to spare the 2.5% that would lose their race a second round. That was a fifth of the thread. Left to the log, 3% lose,
and cost 3%. A gauge turns the checks back on where more than one in seven loses, which is any small or nearly full plant, and a request
that has lost three times is always checked, so nobody starves. Live loads of `fill-compute` held 4,556 to 4,572 chains with this, and 4,535
to 4,549 before.

The own planner must still be ready at once for a repair. Lending it to a worker and calling it back would have added a state to every
user of it. Instead it has a backlog that *any* thread may work off, and that the owner finishes before each use. The result does not depend
on who did the work, so the core is as deterministic as before.

**We had dismissed huge pages.** The first trial showed 29 µs without and 28 µs with, on a machine busy with builds, whose noise hid a gain of
a fifth. The allocator's switch would also give each of 1,000 agents several 2 MB pages, so only mappings of 4 MB and more are marked.

**The profile lied at first.** `perf report --comm controller --sort sym` merges a symbol's samples from all threads before it filters, so the
workers' bookings seemed to be a third of the controller's thread. `--sort comm,sym` is right.

**GCC dropped a prefetch again**, this time inside the hash table's own `prefetch`, which it had not inlined. Only the disassembly showed it.

| Tried, with no gain beyond the noise | With | Without |
|---|---|---|
| Link-time optimisation | 49,800 to 54,400 | 45,100 to 54,300 |
| Larger slabs in the allocator | 58,100 and 60,300 | 53,800 to 60,100 |
| Larger caches for each thread in the allocator | 61,000 | the same |
| Six planner threads, not four | 62,900 | 60,400 and 61,100 |

**The last fifth.** At the end the thread ran 77% of the time whatever the load, and the rate was 1.5 to 1.9 times etcd's. Three more guesses:

| Guess | Trial | Result |
|---|---|---|
| etcd had its best of three loads, and we only one | The same four loads for both | Our best was the 1,024 clients that we had used |
| The window of 768 proposals starves the thread | 1,536, and 3,072 with deeper queues at the workers | On a calm host 64,200 to 65,500, against 63,900. Smaller rounds with the larger window gave 68,100 and 69,400, too near the noise to loosen a bound that protects agents |
| Helpers that it wakes take its core: `schedstat` shows it waiting 8 to 15% | `SCHED_BATCH` for the helpers | On a contended host 5 to 15% more in three pairs; built in, on a calm one 77,200 to 83,900 against 77,200 to 80,900. Dropped |

With cores of its own the thread waits for none, and still runs only 75 to 83%. The rest is probably that all three controllers take each large entry
in step, and idle together during its sync. We did not show that.

Not built: one table of slots for both the ledger and the planner, with the proposals in flight as an overlay. It would spare the leader one
touch of a row in four, about 4%. The thread is now 80% busy at saturation, and its largest item, 12%, is fetching and summing the ledger's own slots.

## One client's wait

A sync takes 0.2 ms and a plan 0.02 ms, yet a request took 1.1 to 1.2 ms, the same as etcd. It passes between threads ten or
twelve times, and on a virtual machine each wake-up of an idle core costs more than the work that follows.

- *Fewer threads* would remove some: the replica could sync on its own thread. Then a slow disk stops heartbeats. No.
- *Staying awake* removes most. A thread that has just handled a decision polls for 2 ms. That burns CPU, so it happens only with
  8 cores or more and while under 70% of them are running anything. It helps requests that follow each other closely. A lone
  request after a pause still wakes each thread on its way in.
- Each admission also causes a second entry, the source's report that it has started, and the next request would wait behind
  that sync. Such reports now wait up to 1 ms after a request, to share the next one's entry.

Together (`4c85756`) they took the median from 1.21 to 0.72 ms. We did not measure them apart. On a calmer host the
same design gave 0.54 ms against etcd's 0.97, just short of half. One sync is 0.2 ms of that.

## A thousand agents on one machine

At 20,000 changes a second the first run collapsed. The agents woke 200,000 times a second and filled the machine, and the
controllers' threads waited for a core twice as long as they ran. Linux divides the cores between sessions, and `up` gives each
process its own, so a controller with a dozen threads weighed as much as one agent. `up` now raises the controllers' share
when agents outnumber the cores eight to one, if it runs as root. Agents also no longer wake for the news that a drained grant is gone.
That was not enough. The controller's thread now runs longer than it waits, but 10 s of changes took 22 s both before and
after, and had taken 18.5 s at `a78bfdb`, before the work in flight was bounded. The agents still fill the machine. We suspect the
probe that starts each grant, which wakes every agent on the path twice. Leaving probes to the 10 ms tick would save that, but
would take a request to `running` past 50 ms, so it should happen only under a flood. `agents-in-a-burst.md` goes on from there.

## Memory

A controller with only the site's chains holds about 0.45 GiB. The rest comes with the rate: 250,000 remembered decisions each pin a
whole status, and the replica keeps the last snapshot in memory for followers while the next is encoded. Returning freed
pages after 0.5 s instead of 10 s, and reserving the snapshot's buffer, took the peak only from 1,235 to 1,191 MiB, and a longer run
without the first reached 1,246. So the allocator is not the cause, and its setting was left alone. Sending snapshots from the file would save about 130 MB, and keeping
decisions encoded perhaps 150 MB. Both were built later, and `memory.md` goes on from there.
