# A booking is the latest time

**The problem.** In release 0.6.0 a real frame waited for its slot beside an idle lane. So it reached its sink with almost none of its deadline left, and any pause beyond one hop's allowance dropped it.
With 32 cameras and a few short pauses a second, 8 to 11% of the frames missed, and the median took 28 ms. A plain batcher on the same machine missed none, at 6 ms.

**The rule.** Each instance has a claim on its booked slots until its frame has passed, or is known not to come. A frame or a batch may start sooner if

1. its declared time fits beside all running work and all other claims, also those whose frames have yet to come; and
2. no frame of it ends later than its booking would end it.

**Why the proofs stand.** In each future slot, work and claims together are at most the capacity. Admission makes that true. A booked start turns a claim into work, clause 1 keeps it true, and giving a claim back only lowers the sum.
So a frame that comes in time finds its slots free, and by clause 2 it never ends later than booked. An earlier arrival never gets a later chance, so the same holds for the whole path.
This is Fohler's slot shifting, with the reclaiming of Shen, Ramamritham and Stankovic. Servers such as CBS need preemption, which a GPU lacks.

## What it gains

Each camera sent 262 kB at 50 Hz, with a deadline of 30 ms, over agents' links on loopback. One lane was a sleep of 1,300 us, and 420 us for each further frame of a batch. Twice a second a machine was stopped for 2 to 10 ms, and twice a second a call took 6 ms longer.
Most of the spare time was declared as the cameras' jitter. Runs lasted 6 s on eight cores. **The machine was busy,** with a load of 60 to 110 on 32 cores, and it paused by itself for up to 54 ms. Semicolons separate runs.

| | Batcher | 0.6.0 | Now |
|---|---|---|---|
| 4 cameras: missed of 1,200 | 0; 1 | 68; 69 | 0; 0; 0 |
| Median, ms | 2.5; 2.5 | 28.5; 28.5 | 3.4; 3.6; 2.9 |
| 32 cameras: missed of 9,600 | 0; 0; 1 | 1,071; 780 | 372; 0; 4; 0 |
| Median, ms | 5.8; 5.5; 5.9 | 28.5; 28.4 | 13.2; 9.6; 8.8; 9.0 |

We did not trace the run that missed 372, of which 104 were `lost`. It was made before steady overruns were withheld.

| Missed of 7,200, by 24 sound cameras | 0.6.0 | Overruns charged their real time | And steady ones withheld |
|---|---|---|---|
| Beside one camera whose frames take 8 ms longer | 1,228; 717 | 628 | 69; 14 |
| Beside four with another model that takes 5 ms longer | 2,133; 1,458 | 2,439 | 585; 97 |

The runs that missed 628, 2,439 and 585 had pauses of 41 to 54 ms. **The aims are not met:** a median within 1.25 times the batcher's, and under 0.1% missed beside a slow camera.
We did not search for the most cameras that hold 99.9%, and measured nothing across passive switches.

## The choices

| Question | Options | Choice |
|---|---|---|
| How a waiting frame gets its booked start | A second queue with its own timers, or the agenda as before | It leaves a ticket on the agenda. So a frame that finds no free room takes exactly the old way. The price is one idle wake-up for each booked batch. |
| Where claims are kept | Work them out from all flows at each look, which is quadratic in the chains of an agent | They are listed 20 ms ahead, in the order of their slots. |
| When a claim lapses | At its frame's last chance, or at the end of its run | At the end. A frame that came in time may still wait unread in a socket. |
| A job that overruns | Take its claim away after three overruns, or charge it its real time and keep the claim | The second, since a job that is a little slow may still be in time. We guessed that this alone would spare the others, and the table shows that it did not: at its booked time the job did the same harm as ever. So a call that can bring no result and would take others' room is now withheld. |
| A node that is slow on all frames | Withhold there too | No. `SharedProcess.ABatchGoesOnAtOnce*` showed that its chains then got only 30 to 40% of their results in the second after it had recovered. |
| A new grant beside work in free room | Hold its probe, which needs a round trip between two threads; delay each install by the longest job; or drop the frames that meet such work | The last. It costs only where they do meet, and the grant cannot be reported before its room is its own. Work in free room ends within 100 ms, which is the least time between a change being ready and its switch. Our first bound was 250 ms, which could have cost a change some cycles. |
| A link that is slower than declared | Judge it by the frames that it really costs, or by their booked times | By the booked times. Otherwise it stays healthy until the day on which the lead is gone. |
| Which grants go early | All, or only one that is past its trial and the chain's only one at that agent | The second. Copies share slots, turns and pacers by their booked times, and a trial has to show that those times work. |

## What we learned

- **A slow pace keeps a result late.** The planner gives a small result about the least rate that carries one in a period. Each can then be only a little earlier than the last, and a chain's first is at its booked time.
  In one simulated plant a sink was still gaining between 0.5 and 30 s after the start, by three periods in all. A higher rate for small messages would end that.
- **K11's window is wider.** A sink hears nothing of a late camera's last frames if the path dies after the last due frame has passed, and the chain is retired before the next. Early frames pass sooner, so that span is longer.
- **K47 only seemed to end.** Its test stalled the agent at a booked time at which nothing was called any more. With a stall from the release on, it shows as before.
- **A repair can be over between two frames,** since none is on its way for most of a period. A test that expected a miss from a dead stage got none.

## How it is checked

In the seeded simulation, `BookedTimes` holds each call against the ledger. It leaves out chains with a frame rate, a stage that has had two bookings on one node, and a node whose clock is skewed.
`MarkedFrames` holds early packets against their pacers, as it did booked ones. `EarlyFrames.NoCallOrResult*` also checks each result's time, on 40 random timetables.
Without clause 1, four unit tests fail, and so do 2 of 20 seeds. The charge, the hold, the new grant's wait and the judging of links each have a test that fails without them.

## What followed

[Late frames](late-frames.md), `deliver_at_us` and one rule for slow frames. That entry says what remains.
