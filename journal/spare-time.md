# Spare time: default waits, a quicker pace, and protected chains

**The problem.** [Early](a-booking-is-the-latest-time.md) and [late](late-frames.md) frames worked on plants with agent switches and hand-made profiles. The plant that users own has a passive switch, hosted cameras and no declared jitter.
There 32 cameras missed 99% of their frames, and four had a median of 23 ms where a plain batcher has 2.4. Over links between agents such a chain never ran (N2521). Protected chains went neither early nor late (N2522).

## Where it stands

`bench/gpu/beside_batcher.py`, hosted, with no jitter declared. Runs lasted 4 to 6 s on four or eight cores of a machine with a load of 55 to 80. The lane is a sleep, and **no GPU was used.** Semicolons separate runs, which had different seeds.

| | Batcher | Before | Now | Aim |
|---|---|---|---|---|
| 4 cameras: median, ms | 2.5; 2.4 | 23.4; 23.5 | 2.5; 2.3; 2.3 | Met |
| 32 cameras: median, ms | 5.6; 5.3; 5.5 | 29.1 | 11.3; 9.6; 10.0 | **Missed: 1.8 times** |
| 32 cameras: missed of 8,000 | 1; 0; 0 | 7,883 | 306; 0; 0 | |
| 36 cameras: missed of 9,000 | 1; 0; 0 | | 9; 0; 1 | Met: 36 each |
| 37 cameras: missed of 9,250 | 11 | | 83 | |
| 30 cameras, the server's stalls declared: missed of 7,500 | | | 21; 20; 5 | Admitted, but **not at 99.9%** |
| 24 cameras beside a slow one: missed of 7,200 | | | 36; 0; 88 | Met in the one calm run |
| The same beside a slow model | | | 23; 7; 11 | **Missed: 0.1 to 0.3%** |

In the runs that missed 306, 36 and 88 the machine also paused by itself, for up to 7, 6 and 13 ms, and the commonest causes all lay beside those pauses. The 36 and the 0 had the same seed.
With agents as switches the medians are 2.4 and 6.9 ms, and 4 of 8,000 frames missed.

## What each change gains

These were added in this order, each with one run of 3 s.

| Hosted | Median with 4 cameras, ms | With 32 | Missed of 4,800 |
|---|---|---|---|
| Before | 23.4 | | All |
| Default waits and the quicker pace | 4.0 | 17.4 | 171 |
| Staggered phases | 2.5 | 17.0 | 0 |
| The copy made ahead | 2.4 | 10.2 | 0 |

## Default waits

An attached chain waits 1 ms after each hop that has no profile, but at most a sixteenth of what its stages leave of the deadline. A sender's stall gets at most a tenth of a period.
An unprotected line with no profile at all also gets a **lead** before its first hop: 10 ms, half a period, or a third of that spare time, whichever is least.

| Question | Options | Choice |
|---|---|---|
| Where the default lives | In the proof, as a profile; or in the planner, as longer waits | The planner. A profile would break every stored grant, and refuse tight chains that 0.6.0 admits. |
| What sets the wait | The route's slack, or the spec alone | The spec. With the route's, a fallback would wait differently from its twin, and share no slots with it. |
| If the waits find no room | Refuse, or do without | Each line tries without them, and then the whole plan does. We first had only the former, and over 200 scripted scenes were refused: a graph's first branch had used the time of the others. |
| A new spec on a full lane | | If its job clashes with the chain's own, it tries the old grant's waits. That was the fault which kept the first attempt out. |

`bench/planner/default_waits.py --seed 731` gives the cost in chains held, on plants that declare nothing:

| | `halls` | `conveyors` | `campus` | `steelworks` | `rooms` | `rings` |
|---|---|---|---|---|---|---|
| Without the waits | 1,456 | 1,146 | 2,924 | 1,600 | 1,327 | 1,414 |
| With them | 1,456 | **1,116** | 2,914 | 1,600 | 1,326 | 1,415 |

The lead has a price in time too. A chain that is being moved keeps its booked times, so its results then come that much later. A move to a much shorter deadline held back two results in one test, where it was one.

A node's `pauses` are resolved when the plant is read, so nothing new is stored. Inheriting from `jitter` would have changed the proofs of existing plants.

## The pace

A grant is planned at its lowest rates as before. `Haste` then raises a hosted camera's, and leaves every run where it is. So the proof stands, and all the time gained lies before the lane.
A camera gets three quarters of each host's port, and of that port's memory, divided by the devices that name the host. It gets nothing if it already needs half of that. A result of one frame gets up to four times its rate, so that one late result does not delay all that follow.

On six deployed families that cost 5 of 1,319 chains in one, gained 5 in another, and left four as they were. That was with three quarters of the camera's own cable, which then refused its second chain. It is now half, and only for a camera's first chain.

**What stands in the way of the median.** A rate is booked at all times. So 32 cameras on 25 Gbit/s take 3.9 ms for a picture, and 2.8 ms even with the whole port, where the batcher's take 0.3.
The lane's own queue is 5 ms for both. The batcher's way would need 8.4 MB of a switch's memory if all cameras fired together, and this switch has 4.
With cables of 1 Gbit/s, the medians are 6.1 against 4.4 ms with 4 cameras, 9.0 against 4.8 with 16, and 10.6 against 7.3 with 32.
To do better, ports would have to be booked by time, or a quick pace be taken back when a later chain needs the room. We built neither.

## Phases and the copy

The seats of a batch were all released at one instant, so four cameras queued beside an idle lane. Each now gets a later release within the batch's length, from the time that it has to spare on its first hop. No slot moves.

We expected the pace to be all that was wrong with hosted cameras. But a log of the calls showed the lane idle for 1.2 ms before each, against 0.2 with agent switches: [the picture was copied only at the call](bugs/n2720-copied-at-the-call.md).
The gap is now 0.2 ms here too. That is the batcher's, so we left it.

## Protected chains

We had taken it that copies of a frame need their booked times everywhere. They need them in three places:

| Hop | Early | Late | Why |
|---|---|---|---|
| A link whose slots twins share, or whose pacer a fallback takes over | No | Yes | It is sent once. And a frame that went ahead would have the pacer when the fallback needs it for the one before. |
| A join that two grants share | No | No | The one with the most inputs gets the turn. Standing back also parted an early batch, and cost its mate three frames in one seed. |
| Any hop of a fallback | No | No | The reserve is given out by booked slots. |

Fresh seeds then showed an older fault. A frame that waited for a hung model kept its claim as long as its next hop could wait, which at a join was 20 ms, and then took another chain's lane. That time is now at most the node's allowance.

## The planner's two faults

| Seen | Cause | Now |
|---|---|---|
| 20 ms of jitter on the cameras' links admits 13 | The router took the server's link and the sink's to be as slow as the average one, and so saw no time for a batch. | 37 (N2723) |
| With ladders, a list of 16 times admits 20, and its first 10 admit 30 | A batch is opened at a size that only its first chains can reach. | **Open** (N2724) |

For the second we made room for the other seats' frames on the link. Turning such a batch down admitted 17, taking seats off it 24, and allowing twice the time 17.
In the two worse runs the first ten cameras got no batch at all. We infer that the search for ladders uses up its effort on the sizes that are too large, and should try small ones first.

## What remains

1. **A slow model costs the others 7 to 13 frames when it begins.** Each of its chains is tried alone, one after another, and none is charged its real time before that. After that we saw misses only beside stalls.
2. With the stalls declared, hosted cameras have no lead, and the lane is 93% booked. The misses there followed stalls of the cameras' programs, which that plant does not declare.
3. A state returns at its booked time, so its stage is never early. A triggered frame still waits for its standing slot (N2561).
4. A grant on trial keeps its booked times. So a chain whose deadline leaves no default wait may still never start on links between agents.
