# Agents are booked by their own timing

**The problem.** One guessed figure, `carry_mbps`, limited bytes and frames alike, and knew nothing of cores ([carry-limit](carry-limit.md)). Its default had to suit the weakest host, so a server whose
[wire threads](wire-threads.md) carry 25 Gbit/s was given 1.2. A hosted campus of 400 servers held 4,566 of 6,000 chains, against 5,852 with the limit lifted. Turns were not counted at all.

**The rule.** A grant gives each agent *work*, which no machine changes: turns, messages, parcels, packets and bytes. Each agent times what those cost when it starts.
The ledger multiplies the two for each kind of thread. [The agents' page](../docs/internals/agents.md#processor-time) has the table.

All runs are of `bench/ingest/run.py`, on eight cores of a busy virtual EPYC, with no real network card. Each figure is one run of 4 s, unless stated.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where a timing is kept | In the plant, every planner would have it. But each agent's start would be a change of the plant. | Beside the attached programs, which already reach the planners, snapshots, backups and rehearsals. |
| When it is checked | Always, as memory is. A slower timing would then have to take grants away, and one bad moment could stop a line. | When a grant is given, as processes are. Replaying a log never asks, so grants of 0.6.0 stay too. The audit and `status` name an agent that is over. |
| A stated `carry_mbps` | It could replace the timing. But a figure that is high enough for bytes admits far too many frames. | A further limit, with its old count. |
| A busy machine | At a load of 40, twenty timings gave 8.9 to 22 µs for a turn, and 0.16 to 0.27 ns for a byte taken in. | Processor time, and the best of several rounds. The same kind of machine keeps its best figures, and ignores a gain of under a quarter. It is believed if half of its costs have tripled. Cores always count as they are. |
| Several nodes in one process | Equal parts would starve a server that shares its agent with switches. | Their sum. A message between them costs only a copy. |
| Fallbacks and standbys | | In full, as before, so that a promotion adds nothing. |
| Early frames | They come in bursts, but change no mean. A paced message already counts at its run's speed. | Bursts have the time that is not booked. |
| When to time | With the first real frame, agents that have none would pay nothing. But the first chains would be admitted on a guess. | At the start. That takes about 50 ms, and 0.1 to 0.3 s at a load of 50. |
| What to time | A model of the code would not follow its changes. The real threads in real time lose frames on a busy machine, and mostly time their own sleep. | The real carrier, sockets and SDK, on a clock that jumps to each next step. |
| Tests | A sanitized or starved agent rightly calls itself slow. | `ctest` lets agents overbook. One test keeps the real timing, and the simulation has slow machines with noisy timings. |

## Where a timing is wrong

We first booked the timed costs as they were, up to half of each thread. Real runs corrected that in both directions.

| Guess | What happened | Now |
|---|---|---|
| Any copy shows a copy's cost | One of 0.7 MB took 0.28 to 0.69 ns a byte. It stays in the caches, which no picture does. We did not find why it was so slow. | The timing's message has over 1 MB, and takes 0.04 ns. |
| Each parcel costs a call of the kernel | Three cores were given only 13 of 25 Gbit/s. One neighbour's parcels share their calls. | Beyond one for each wake-up, four count as one. They are given all 25. |
| A copier is as quick as the timing | Four cores were given 82 Gbit/s of hosted cameras, and had 7% on time. A byte took 0.12 ns among the programs, and nothing booked those that write it. | It counts 2.5 times, and again for its writer. They were then given 60, and had 100%. |
| A turn is as quick as the timing | A loop's frame was timed at 30 µs and took 55, so a full server had 43% on time. The carrier's records for a hundred chains do not stay in the caches, we infer. | It counts twice. Five runs on 1 to 7 cores had 100%. |
| Sleeping is free, since a full thread does none | One core of hosted cameras had 98.1%. One sender of 11 Gbit/s was 90% busy, and had 99.8%. | 0.15 of a core comes off, and a pacer's wake-ups are booked. That one core then had 99.6%. The sender was not run again. |

With the limit lifted, one core carried 12 Gbit/s of paced pictures. Two carried 14, had 98.8% at 20, and 89.6% at 25: their one wire thread is full at about 18. That is 0.4 ns a byte, or twice the roofline.
At the loads that are admitted, the threads also sleep and wake, and a byte costs 0.54 to 0.58 ns as before. A profile has no cheap gain left: the cipher has 17%, the copy to the program 12%, sleeping and waking 12%, the kernel's copy 8% and joining 5%.

## What it gains

[The figures](../docs/figures.md#bytes-into-one-server) have the runs of 60 s. Forty Gbit/s of cameras that send packets had 100% for 6 s. The hosted campus now refuses 153 of its 6,313 puts with default settings, and none of them for processor time.

It costs something where a few hosts have many loops. The central rooms hold 1,118 of 1,410 chains, and held 1,371 before a turn counted twice.

## Overload

| Change | Why |
|---|---|
| A shed chain's source gets no turn | [Hosted chains were never shed.](bugs/n2344-hosted-chains-never-shed.md) |
| After a loss, and during a trial, a missed booking counts as a loss | The frame is usually saved, so the shedder acts before the others lose more. Without a loss it does not count, since that would shed where no frame is late. |
| A round of the control side that is 2 ms late goes ahead of the frames | It waited for two ticks, and a neighbour starts its fallbacks after 4 ms. A table still stays behind the frames. Only a unit test shows this. |

| Lifted, with two priorities | The higher one's share on time |
|---|---|
| 25 Gbit/s on two cores | 99.7% |
| 20 Gbit/s on one core | 50% |
| 80 Gbit/s of hosted cameras on two cores | 86% |
| 130 hosted loops; 200 | 61%; 20% |

So only the first meets the aim. In the next two the agent starves the programs, whose overruns the shedder does not take for its own doing. A shed loop still costs about half of its frames' time, since its sink hears of each cycle.

## What stands in the way

- **Turns and sending share one thread.** That limits a server to about a hundred loops, or 9 Gbit/s out, whatever its cores.
- The factors above come from one kind of machine. A packet's cost in a real card is assumed.
- An agent that comes back slower keeps its chains, and nothing moves them. One that was first timed on a busy machine keeps that figure until its next start.
- Programs are timed as a group. A process for each device costs more wake-ups, and we have no run of that.
- One neighbour's frames have one wire thread at a time, which is not booked. Neither are the keep-alives of simulated chains.

[Small frames](small-frames.md) has what followed, and the rules for overload in 0.7.0.
