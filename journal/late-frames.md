# Late frames

**The problem.** [Early frames](a-booking-is-the-latest-time.md) gave a chain a lead, but a frame that missed its slots was still dropped, with most of its deadline left.
Sound cameras also missed 0.2 to 8% beside a slow one, and two classes withheld slow frames by different rules.

**The rule.** A frame that has lost its claim goes on in free room, by the same test as an early one. So it delays no frame that has a claim. A job that keeps overrunning loses its claim, and is then just such a frame.

## What it gains

`bench/gpu/beside_batcher.py` stops a machine for 2 to 10 ms twice a second, and slows two calls a second by 6 ms. Runs lasted 4 or 5 s on eight cores of a machine whose other cores were full, and it paused by itself for up to 8 ms.
The lane is a sleep. Semicolons separate runs, which had different seeds, and some of which were made before the last mends. **No search for the most cameras was run.**

| Agents as switches | Batcher | Hollowmere |
|---|---|---|
| 30 cameras, stalls declared as they are: missed of 7,500 | 0 | 0; 4; 0; 9, and 152 in one run that was not traced |
| 32 cameras: missed of 8,000 | 0 | 0 with the spare time before the lane, and 0 with it spread evenly |
| 34 cameras, spread evenly: missed of 8,500 | 0; 0; 1 | 28; 63 |
| 36 cameras, spread evenly: missed of 9,000 | 3; 0 | 21; 64 |
| Median with 4 cameras, ms | 2.5 | 2.9; 3.2 |
| Median with 30 cameras, ms | 5.2 | 6.2; 6.4; 6.7; 6.7, and 23.4 in that one run |
| Median with 32 cameras, ms | 5.8 | 8.5; 9.2 |

So it holds 32 cameras where the batcher holds 36 or more, which is under 90%. With 34 and the spare time before the lane, the agent sheds five chains (N2520).

| Missed of 6,000, by 24 sound cameras | Forfeits only beyond its own spare time | Or once it has harmed another frame |
|---|---|---|
| One slow camera, spare time before the lane | 2; 0 | 0 |
| The same, spread evenly | 166 | 31 |
| A slow model in another program, spare time before the lane | 36; 32 | 32; 0 |
| The same, spread evenly | 996 | 26 |
| The same, stalls declared | 2,554 | 11 |

That is 0 to 0.5%, against an aim of 0.1%. These runs have the stalls too. We infer that most of the rest comes from the tries, and from a slow call in free room that uses up the others' lead just before a stall.

| Across a passive switch, with hosted devices | Missed | Median, ms |
|---|---|---|
| 4 cameras, spare time declared on the server | 0 and 4 of 1,000 | 8.6; 8.5 |
| 24 cameras, the same | 12 of 6,000 | 16.1 |
| 4 cameras, no jitter declared | 41 and 9 of 1,000 | 24.2; 23.8 |
| 24 cameras, no jitter declared, before the last mends | 2,351 of 6,000 | 27.4 |

**There the pace is the limit, and no agent can mend that.** A hosted camera must take as long as its booked rate says, and the planner spends all slack on a low rate: 19.3 ms of 30, for a picture that its cable carries in 0.2.
The batcher's camera sends in a burst, which a switch would have to buffer. Only six such cameras are admitted with the stalls declared, since each segment then waits for the longest.

## The choices

| Question | Options | Choice |
|---|---|---|
| How late | Until the deadline, or one period behind the booking | One period, and 100 ms at most. A sink is told in order, so a later frame would hold up the next result past its booking. A pacer allows no more either. A new grant waits 100 ms for its room at most. |
| What a program is told | The last useful time, or the booked one | The booked one, and the agent takes an answer for a `grace` beyond it. A program that uses all of its time would otherwise always be late. |
| How long a grace is | All the time left, or less by a fixed 1 ms, or by a quarter | By a quarter. The news of a missing answer must reach the sink before it says `lost`. The fixed margin also held on links, and cost frames with short deadlines. |
| Where a frame waits for a late call | At its program, or in the dispatcher | In the dispatcher, where later frames can join it, and where it can turn into a late frame. On a node with seats of protected or new chains it goes to the program as before, so that no batch is parted. |
| Who is blamed for a late frame that is dropped after all | The hop that drops it, a note at the time of the lapse, or a lapse that travels with it | The last. The first blames a sound link, and notes of saved frames would push real misses out of the log. Only late frames carry bytes for it. |
| What sheds load | Each missed booking, or each frame that is really lost | The second. |
| `deliver_at_us` at the deadline | Tell then, or sooner | 1 ms sooner, or as much as a hosted sink's stretch needs. Otherwise each result would be a miss. |

## Wrong guesses

- **That a node's allowance excuses an overrun.** It covers a rare one, but a steady one uses up the lane. The second table has the cost. An overrun within the allowance now forfeits once another frame has missed its booking for it.
- **That a frame should wait for any call that overruns.** A turn that is never answered then kept a mended program idle for 2 s, in 9 of 200 seeds. Nobody waits for a turn that is over.
- **That an answer is late when the agent reads it late.** Three seeds blamed a program for its agent's stall. It now goes by the run time.
- **That K32's test could pass.** Its stall and its job together were longer than its deadline.

## A default for plants that declare no jitter

Such a plant's timetable has no gaps, and a grant on trial keeps its booked times. So over links between agents **no real frame ever arrives,** and the chain never runs (N2521). `explain` now calls such a proof unmeasured, and `measure-host --pauses` writes a profile.

We tried a default in `GrantSearch::fit`. An unprotected, attached line first tries a ladder with 1 ms more after each hop, and 10 ms more before its first job. That may take three quarters of its slack, or a quarter beside segments. If it finds no room, the plain ladder follows.

| No jitter declared | Without | With |
|---|---|---|
| 34 cameras, agents as switches | All 8,500 missed, on an earlier build | 5 of 6,800 missed |
| 4 hosted cameras | 0.9 and 4.1% missed, median 24 ms | None of 800 missed, median 18.6 ms |
| 24 hosted cameras | 39% missed, on an earlier build | 6.4% missed |

**It is not in the product.** The planner's tests passed, but three of the agents' failed. In one, a spec was refused on a full lane, which we take to be because its new grant no longer shared the old one's slots. It should come next, with a try at the old grant's own waits first.

## The planner's two faults

| Seen | What the ledger holds | Our inference |
|---|---|---|
| 20 ms of jitter on the cameras' links admits 13, and on the cameras 37. With 10 ms both admit 37. | 13 jobs by themselves, and no seat | The router estimates the way after the job by the plant's average link, and here nearly all links are cameras'. So no batch seems to fit. |
| A list of 16 times admits 20 of 44, and its first 10 admit 30. Of 30 cameras, the long list admits all. | Four batches of 7 seats, three of which have one frame, against six full ones of 5 | A batch is opened at a size that only a few later chains can prove, and the lane keeps its room. |

## How it is checked

`BookedTimes` knows when each frame's last input reached its node. A frame that came in time must be done by the end of its slots, unless its own host has just stalled, had a sick model or corrected its clock.
A late call must take no booked lane, and no result may come before its `deliver_at_us`, which a fifth of the attached specs have. 200 seeds had 65,000 punctual calls but only 93 late ones, so the unit tests carry most of that rule.
The history checker holds each result against its release, its `deliver_at_us` and its booking.

## What followed

[Spare time](spare-time.md) has the default, a quicker pace and protected chains, and says what remains. [Hosts that are always late](hosts-that-are-always-late.md) has trials, moves and fallbacks.

## The rules in 0.7.0

**A booking is the latest time** (`dispatch/leeway.h`). Each instance of each grant has a **claim** on its booked slots, until its frame has passed, or is known not to come in time.
A frame or a batch starts at another time if its declared time fits beside all running work and all other claims, and if no frame of it that has a claim then ends later than booked.
So work and claims never exceed a slot's capacity, a frame that comes in time finds its slots free, and every proof stands. A segment's rate is always booked, so there a message only keeps clear of the ones before and after it.

- **Late frames.** One that has lost its claim carries its **lapse**: where it fell behind, and why. The sink's agent counts it by that if it is saved. Whichever agent drops it records that as the reason.
- **Lanes.** A frame whose slots have begun waits for a late or overrunning call while its booking has time to spare, up to its node's allowance, and is then a late frame (`dispatch/lane_starts.h`).
- **Overruns.** A job that keeps overrunning is charged its real time, and then forfeits its claim (`turns/conduct.h`).
- **New grants.** Work in free room ends within 100 ms. A grant that comes meanwhile loses the frames whose slots that work still has, so it cannot count as running before its room is its own.
- **Links** are judged as if each frame had left at its booked time. A stage is judged by the time that its booking allows it, also if a slower result is still of use.
