# Programs beside a busy agent

**The problem.** After [small frames](small-frames.md) had become cheaper, a server with three cores admitted 187 control loops. With programs in Python only 77% of their frames were on time (N2702).
Another machine admitted 50 to 100 from one start to the next (N2482).

All runs are of `bench/ingest/run.py --path vplc`, on virtual EPYCs. The *busy* machine ran compilers on its other cores, and the *idle* one nothing else of ours. Semicolons separate runs, which alternated.

## Why admitted loops were late

**Our guess was Python's cost, and it was mostly wrong.** The three cores had 1.1 of them idle. Yet the sources' process was ready to run, and did not, for half of the time.

The deciding thread has a real-time priority, and sleeps for a moment thousands of times a second. Linux takes its core for idle then, and wakes a program there. The thread comes back, and the program waits behind it.
An idle core takes the program over only at a tick of 4 ms, we infer. The two also empty each other's caches.

The benchmark had hidden this in two ways. Its stages and sinks had a real-time priority, which users' programs do not have. And its probe for stalls pushed the deciding thread to another core 500 times a second, which set the waiting program free.
With `--ordinary`, and a probe that wakes 50 times, programs in C failed too.

| Option | |
|---|---|
| A thread of the ordinary priority spins on that core, so that it never looks idle | It needs no SDK. A stage waited for 4 to 7% of the time instead of 13 to 24. But it burns a core. |
| The deciding thread spins through short sleeps | Not run. Older kernels stop a real-time thread for 50 ms once it has had 95% of a second. |
| The agent pins itself | With the programs pinned elsewhere by hand, it did as well as the next row. But two agents could choose the same core. |
| **The agent names its core on the board, and the SDK takes that out of its thread's affinity** | Chosen. It does so only while the thread takes over a quarter of a core, and more than the agent's other threads together. |

| 112 loops of all rates, lifted, on three busy cores | Before | Now |
|---|---|---|
| C at the ordinary priority: on time, % | 95.8; 80.5 | 100; 100 |
| The stage waits for a core, % of the time | 17; 25 | 2; 2 |
| A frame takes of the deciding thread, µs | 41; 47 | 36; 35 |
| Python at the ordinary priority: on time, % | 48.5; 81.2 | 99.8; 100 |
| C with real-time stages and sinks, and ordinary sources | 99.7; 89.9 | 100; 100 |
| The same in Python | 82; 86 | 84; 96 |

In the last row a real-time stage that stays awake starves the sources on the two cores that are left. We first moved only threads that would keep two cores. On a server with two, about 100 loops in Python then had 67%, and 99.88% once they moved too.
The rule's last condition came after the runs in the figures. With large frames, it keeps programs from being sent to the wire threads' cores. Two pairs of runs at 20 Gbit/s were too noisy to show a gain.

## What the other changes gain

| Change | By itself |
|---|---|
| Python takes a record's fields out only when they are read, and reads the clock less often | A source's turn took 4.6 µs with warm caches and takes 3.0, a stage's 5.6 and 3.7, a sink's 5.9 and 4.4. Among 200 loops each takes 20 to 30. By itself it kept no more loops on time. |
| A group with over 5,000 turns a second, and no stage, naps for 0.4 ms instead of asking for a bell | A bell to a sleeping virtual core costs the agent 15 to 19 µs. A frame took 41; 39; 41 µs without, and 34; 32; 34 with it. |
| With fewer than five cores, a turn counts as longer | That leaves a program about six times the agent's own timing of a turn. Python took 3.5 times on the idle machine, and 5.2 on the busy one. Four times had 99.4 to 100% on three and four cores, for 8 s. |

No spec names a language, and a chain can be admitted before its programs attach. So programs in C are booked as Python too, which costs them a fifth of their loops on four cores, and nothing from five on.

We first added six times a turn to the sum of all cores in `model/carry.cpp`. That is the better place, since it takes no room from sending. The figures were measured with it, and it admits the same loops within 5%.
But it changes which chains each seed of the simulation admits, and three seeds then broke rules elsewhere. One was [N2920](bugs/n2920-second-grant-without-stages.md). These two are not traced, and show only with that change:

- **N2921,** `--seed 13 --controllers 5 --mix --passive --states --with attached`. A sound hosted camera is called failed 0.3 s after two agents have come back, and its chain is revoked.
- **N2922,** `--seed 290 --controllers 3 --mix`, on 80781460. An edit of a chain whose stage keeps overrunning loses one cycle more than its `gap_us`.

## The timing

Printing each round showed two causes.

- **A core has two speeds,** 10.2 and 15.5 µs for a frame, and keeps one for tenths of a second. We take that for its other hardware thread. All rounds together lasted 4 ms.
- **The first rounds are slow:** 62, 25, 21, 22 and 17 µs. A slow machine stopped after eight.

Now 16 rounds always run, and then 8 on each of up to seven more cores. The clock's own 0.5 µs is taken off. A start takes 35 ms longer.

| A turn is timed at, µs | Before | Now |
|---|---|---|
| The busy machine, 16 starts | 4.9 to 8.4, and 12 of them over 6.7 | 4.6 to 4.9 in 14, then 5.5 and 6.7 |
| The idle one | 9 to 18 | 8.3 to 9.2 in 24 starts, and up to 9.9 beside two other trials |

So the idle machine really is slower, also for bytes. With few cores that all have a busy neighbour, a start still finds half as much again. At a load of 100, four of our last five did.
The bookings for bytes had been fitted to the slower speed, and two cores were now given 16 Gbit/s, with 97% on time. So those costs count 1.3 times.

## What stands in the way

**1,000 loops.** They bring 162,500 frames a second, so one thread would have 3.4 µs for each. The floor is 2.3, a frame takes 10 with warm caches, and 27 to 36 among many.
We sorted 66,000 samples by line. The largest are bells and sleeps with 13%, the allocator with 4.5 and copies with 3.2. No file of ours has over 5%, and only three lines over 1%.
A frame passes about eight tasks, and tables by name in four parts. That is no profile to trim: it would take a path of its own for settled chains within one agent, with one record for each chain, and then several such threads. It was not built.

**25 Gbit/s on two cores.** With the limit lifted, the one wire thread is 94% busy and 94% of the frames are on time. The agent then takes 0.35 ns a byte, which is under twice the roofline of 0.17 to 0.22.
But half of two cores leaves 0.27, and with time to sleep it takes 0.58. A second wire thread would leave the stage no core, we infer. [A cipher with VAES](wire-threads.md#the-cipher-and-the-copies) would save 0.06.

**Pictures on few cores** miss 99.9% on the idle machine, over a bridge and on two cores. The busiest wire thread took 0.8 of a core there, where 0.55 is booked. We take the rest for its wake-ups, which are not booked (N2923).
In Python one process served all lanes, and took 0.9 of a core for hosted cameras. With a process for each lane, those had 99.999%. The paced run was repeated only where its senders lacked cores, and had 82%.

**One core** runs the agent and all programs in turn, and a frame takes it 80 to 110 µs. There 42 loops in Python had 64% on time, and 15 of all rates 99.1%. It is now given 20 to 30, and 21 were all on time for 20 s.
