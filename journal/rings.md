# Rings, and what a small frame costs

**The problem.** In release 0.6.0 a control loop's frame took about 60 µs of the agent's one deciding thread. A server carried 40 loops, and at 80 that thread was full.
Each of a frame's three turns was two messages on a socket and up to two wake-ups. A bare test passed a turn through shared memory in 0.7 µs.

**The aim was 1,000 loops, and we are far from it.** Those bring 162,500 frames a second, which leaves a thread 5 µs for each. A frame now takes 40 to 56 µs, and 80 to 100 loops fit.

**The wrong guess** was that the hand-over was most of the cost. Taking most of it away saved a sixth at best. The rest is the carrier's own logic, and that has no hot spot.

## The design

| Question | Options | Choice |
|---|---|---|
| Where records lie | One ring for all of a thread's programs is read in order, which caches like. But the program would then have to sort it into backlogs. | A ring for each program, and a board for each thread that only says who has news. Spares, hangs, refusals and deaths stay with each program's socket. |
| Slots | A ring that goes round touches 48 kB for each program. | The lowest free one of 64. A program with one turn at a time touches one page. |
| Answers | A second ring has an index that the agent must trust or check. | The answer lies in its record's slot, and counts once it has that record's number. |
| The board | A bitmap needs atomic changes, which Python lacks. | Two queues with one writer each. They may overflow, and the reader then looks at all members. |
| Waking | A futex cannot be polled, and programs poll their socket. | A bell on the socket, only for a side that has asked for one. A lone program leaves it there until its ring is empty. |
| Batches on the socket instead | One message for each round needs no fences. But an answer would wait until its thread had served all others. | Not built. |

**A program that writes over its ring** can only spoil its own turns. The agent keeps its own copy of each record, takes no index or offset from shared memory, and gives a thread four bells or entries for each record. One that rings more is dropped.

**No device is served twice.** A result's lease lies in its slot, as it lay in the output memory. A program also must hand out nothing after its agent has hung up, which cost a system call for each record. A group looks at most 0.2 ms before.
That is no weaker, since a program can always be held up for as long after its look.

**A lost bell** was the one subtle case. It goes to one member's socket, which may close unread. So the agent reads the board after each member's end, and a writer counts a bell only if the kernel took it.

Python has no fences. On x86-64 taking a lock is the one that it needs, and elsewhere it keeps the socket.

## What each change gains

`bench/ingest/run.py --path vplc --lift --chains 100` brings 16,250 frames a second. These are single runs of 3 s on four cores of a virtual EPYC, beside compilers that left it no shared cache: a random read in 4 MB took 150 ns.
Runs of one build differ by a tenth, so the small steps are uncertain.

| Added | µs of the thread for a frame | The programs' cores |
|---|---|---|
| Rings and groups | Over 60: it is full, and 25 to 30% are on time | 0.28 |
| Hash tables for names, and no allocation for a sink's origins | 57 | 0.29 |
| A stage stays awake for 250 µs | 53 | 0.87 |
| Bells wait while the agent is busy; calls in a hash table; no walk over a lane's queue; and [late frames](../docs/programs.md#when-a-frame-goes-on) | 51 | 0.77 |

Waking a thread costs the *waker* about 15 µs in a virtual machine. Staying awake spares that, but took a stage with tiny turns over half a core. So it now stays awake only as long as its turn took. At 80 loops the programs then took 0.35 cores.

An idle machine of that kind ran the last row and the build before the rings alternately, for 4 s each on eight cores.

| Loops | Before: on time, % | After | The thread, after |
|---|---|---|---|
| 100 | 3.2; 0.1; 1.4 | 100; 48.3; 100 | 0.84; 0.94; 0.82 |
| 200 | 0; 0; 0 | 0.8; 0.8; 21.3 | Full |
| 1,000 offered, with default settings | | 100; 100; 100 of the 71; 91; 179 that were admitted, which have 100 Hz | 0.48; 0.32; 0.71 |

The final build took 56 µs for a frame on the busy machine, in two longer runs that did not fill the thread. That is hardly less than the 60 of release 0.6.0, which did not yet look for free room.

Ten lanes in place of two changed nothing, so the lanes' round trips are not the limit.

**Python,** with a scripted agent and no sleeping: a source's turn took 13.3 µs and now 7.4 in a group, where a sink's result takes 9.1. With the real agent, 80 loops took the programs 1.2 cores against C's 0.35, and 98.7% were on time against 100.

## The hand-over between batches

A lane had 32 cameras of 262 kB at 50 Hz, and batches of about six. These are medians of the time from one call's end to the next one's start, each of 400 calls.

| Build | µs |
|---|---|
| A plain batcher | 100 to 128 |
| Before the rings | 226 to 271, and 247 to 325 later |
| Rings | 183 to 238, beside the first of those |
| The stage stays awake for 250 µs | 152 to 170 then; later 192 to 276, since a gap over 250 µs makes it give up |
| For 500 µs | 191 to 225, beside 260 to 274 |

What is left is the agent's wake-up, and its choice of the next batch. The gap can only close if that batch is chosen and lent before the call ends.

## What stands in the way

| Share of the thread at 100 loops | % |
|---|---|
| Programs' memory and rings, with 5 for copying frames | 23 |
| Dispatching | 19 |
| Allocations, copies and containers | 17 |
| The kernel, half of it for bells | 14 |
| Sinks and hosts' stints | 11 |
| Calls | 9 |

That profile has 545 functions, and none of ours but the copy has over 2.5%. The agent's own timing of a turn, in a loop with warm caches, still gives 10 µs, and so 30 for a frame.
So trimming cannot reach 5 µs. It takes several carriers that divide the chains and share a node's lanes, *and* a third of the work for each frame: a chain that runs by itself, on one host, still pays for moves, copies, joins and stints in each cycle.

- **Several messages in a datagram** are not built. Sending was 14% of a PC's thread at 60 loops, and receiving 5%, so that is all there is to gain. The ports' bookings allow it within one class and one packet.
  But the carrier flushes before each task, and one lost datagram would count as several losses against its link.
- Two walks over all chains are left, though not for each frame: the leases every 10 ms, and a lane's claims every 20 ms. While a lane is behind, each start still passes the frames that are overdue.

## The rules in 0.7.0

Turns, results and answers pass through a **ring** in each process's own memory, and its socket carries only a **bell** for a side that sleeps. The programs of one thread share a **board**, which says whose rings have news.
The agent takes no index or offset from either, and drops a thread that rings more than it owes. A busy agent collects the news for a group's sources and sinks for up to 0.5 ms, and [watches the boards](small-frames.md) for answers.
Programs of release 0.6.0 and earlier, and Python on other processors than x86-64, get each record on the socket.

Up to 64 results wait in a sink's ring, and each counts as on time if it has left that by its deadline. If the agent looks over 1 ms late, the sink's own answer decides. The frames that have come for one batch
go to one process, as turns in a row. The agent reports each stage's streaks of good and bad frames, which the leader compares across nodes
(`health/judge_programs.h`).

A turn whose lane is still taken by one that started late waits for it, for at most half of the time that its grant leaves it to spare.
A turn that has to wait for its process is dropped only if its booked time no longer fits, and its own chain's last two run times do not either.
A program shares two files of memory with its agent. Frames that wait stay in the lower half of each, or else in the agent's own memory, so the upper half is
free for those that are due. A stage's files hold the largest batch twice. One that maps only 512 MiB gets a larger batch in parts.
