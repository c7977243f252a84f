# What a small frame costs, and who pays for overload

**The problem.** After [the rings](rings.md) a control loop's frame still took 55 µs of the one deciding thread, so a server was given about 80 loops. Beyond that, overload cost every priority.

**The aim was 1,000 loops on four cores, and it is missed.** A server is now given two to three times as many as before, and the thread is full at about 200 of mixed rates.

All runs are of `bench/ingest/run.py --path vplc`, on four cores of a virtual EPYC whose other cores ran compilers. That left it no shared cache: a random read in 2 to 8 MB took 160 ns, and in 1 MB 10 to 15.
The same build's cost swings between 16 and 28 µs from one second to the next. A second machine of that kind, which ran nothing else of ours, was no quicker. **No run had a machine of its own.**

## The floor

A thousand such loops bring 162,500 frames a second, with 2 kB on average. Three turns in shared memory take 2.1 µs, and the copies 0.2. So the floor is 0.4 of a core, and one thread would have 5 µs for a frame.
Callgrind counted **107,000 instructions** for one, in 2,150 calls, with 46 allocations and 39 moves of the message. That was at a low load, where the thread's rounds add about a tenth.

## What each change gains

| Change | By itself |
|---|---|
| `memcpy` for [a loop over single bytes](bugs/n2701-copies-byte-by-byte.md) | 14,000 instructions fewer |
| A busy carrier watches the boards instead of asking for bells, and collects a group's news across short sleeps | With the row above: 54 to 49 µs at 80 loops, and 55 to 38 on a full thread. The programs wake half as often. |
| A stage saves up its time awake | The programs' wake-ups fell from 8,800 to 3,600 a second. They take 0.4 of a core more. |
| The agenda is a heap, tasks pass by reference, an undisputed end needs one look, and the last chance is searched from the end | About 18,000 instructions fewer, which leaves 75,000. The counted runs also missed some frames, so this is rough. |
| [Lanes are served between tasks](bugs/n2700-lanes-starved-by-backlog.md) | No cheaper, but 200 loops no longer collapse after a stall |
| A flow, an outlet and a process are prefetched at their first use | Our own code took 21; 26; 32; 27 µs without, and 24; 22; 21; 22 with it |
| The thread does not wake for the ticket of a frame that has gone early | The kernel took 15; 17; 16 µs without, and 11; 11; 10 with it, at 110 loops |

Huge pages for the heap showed nothing: 24 and 30 µs without, 28 and 19 with. Dropping tickets brought a crash for half an hour, when the last due task was dropped just before it was taken.

The second machine ran the builds before and after alternately.

| | Before | After |
|---|---|---|
| Loops at 100 Hz that are admitted by default, with the bare timing | 44; 29; 48 | 146; 100; 65 |
| On time, % | 100; 100; 100 | 100; 100; 99.99 |
| µs for a frame on a nearly full thread | 44; 45; 45, at 130 loops | 22; 25; 25, at 200, of which some were shed |

## The timing

The timed turn was mostly the wake-up of the programs' thread, and took 5.9 to 14 µs from one start to the next. The programs now run on the timing's own thread, which gave 3.2 to 5.3.
On the second machine it was 19 to 31 and is 6 to 14. So it still varies twofold, and we infer that this is the other thread of the same core. Timing again later would need a further message to the controllers, and was not built.

**The wrong guess** was that twice the bare timing is safe. It admitted 205 and 209 loops, which had 95.7 and 99.2% on time for 60 s. In the worse run a spell of 0.3 s shed half of them.
A thread at its booked load spends half as much again on sleeping and bells, so the timing now adds that. [The figures](../docs/figures.md#control-loops-on-one-server) have the result.

We did not time cold caches. That would be true for the moment of the start, but a server's own models empty its caches only later.

## Overload

| Tried, with two priorities | The higher one's share on time |
|---|---|
| Shedding alone, at 200 loops | 53; 51; 33% on the second machine, and 98% here once the lanes were served |
| Overdue tasks by priority | 80%: the lower one's sinks were told `lost` ahead of all tasks |
| Those sinks wait too | 100%, and 100; 100; 100 in the final build, with 60 to 77% of all frames |
| The same at 320 loops, where the higher priority alone is too much | 5%: its shed chains kept their rank, and each costs over half a frame |
| Shed chains rank last | 66%. At 352 loops the second machine had 38 to 49%. |
| 20 Gbit/s on one core | 73 and 87% before. 97% once overruns count while no core is idle, and 100% once they also count while the agent takes most of the core |
| 80 Gbit/s of hosted cameras on two cores | 90 and 97.5% before, and 99.4% now |

The last two rows are single runs of 4 to 8 s. An agent that comes back slower now [gives up chains](../docs/programs.md#what-an-agent-can-carry) that have another place. The highest priority goes first, or those that stay would be shed in place of lower ones that had left.
Only a unit test shows that: no agent of the simulation comes back slower, and no carrier there takes time.

## What stands in the way

- **The work for a frame.** No function of ours has over 2% of the thread. Warm, a frame takes 10 µs, which is twice what 1,000 loops allow. The rest is about a hundred cache misses, we infer, since a chain's records lie in dozens of allocations.
- **Dividing the chains would not reach the aim either.** We ran four agents with 250 loops each, which is what four carriers could do at best, since they share no lane. On the same four cores they had under 0.3% on time, and took all of them.
  With four cores each they had 25 to 40%, with the overload just begun and much of it shed. So 1,000 loops would need six or seven carriers at today's cost. Several carriers in one agent were not built.
- **Python.** Its programs are not booked. With the 187 loops of a three-core server, 77% were on time, and most misses were the sources'. With four cores, 81 to 147 loops had all.
- **Several messages in a datagram** are still not built. Across a switch, 166 loops had all frames on time at 32 µs each, of which the kernel had half.
- **Bytes** are as they were. Three cores were given 17 to 25 Gbit/s on the second machine, and took 2.0 for 25. Two cores had 85; 85; 86% of 25 with the limit lifted, since their one wire thread is full. So admitting that on two would be unsafe.
  The benchmark's Python programs had 7 to 18% on time at 13 to 25 Gbit/s, and took 4 to 5 cores for it. We did not separate the SDK's part from their own checks of each byte. Sending is still on the one thread.

[Programs beside a busy agent](programs-beside-the-agent.md) has what followed.

## The rules in 0.7.0

**Order.** A carrier that has had tasks due for 1 ms takes them by priority, and those of shed chains last (`dispatch/agenda.h`). The sinks of a priority that it does not get to are told late, and hear `lost`.

**Shedding.** The carrier measures how late it is with parcels and timers, and how much of that has built up while it was at work rather than in a stall. Lateness that it does not make up for counts too.
After three losses that its own work has caused, it **sheds** an eighth of its load, in whole chains and lowest priority first (`dispatch/shedder.h`). Their sources here get no turns, and it asks their senders to
pass on only the news, with the cause `host_lag`. A frame that its timers have lost sheds no higher priority than its own, and nothing unless the thread has been 88% busy for 0.2 s.

For a second after a loss, and while a chain is tried again, a missed booking counts as a loss too. So does a program's overrun while the agent takes 72% of its cores, or 40% with none idle (`agent_host/core_watch.h`).
A shed chain is tried again after 2 s, and four times later after each failure, up to 128 s. Each trial that goes well doubles the number of chains in the next.
The kernel tells of the packets that it has dropped for want of a reader, and those count against no link. A frame that came in time, but that a wire thread has read too late, counts as a loss too.
