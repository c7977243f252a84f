# Timetables, and a check by TSNKit's simulator

Our proof, simulator and checker all once shared one wrong rule: that a frame can be cut at any byte. Only an outside
simulator showed it. `export` makes that check repeatable.

## Design

The export gives windows, and does not place frames in them. TSNKit's gates do that: a frame leaves only if it ends before its
window does. Had we written a window for each frame, the check would have tested our own placing against itself.

TSNKit 0.3 (8924ff2) sends one frame for each stream and period, at 1 Gbit/s on every link, with 2 us for each hop, on ticks of 100 ns.

| Option | Outcome |
|---|---|
| True sizes and rates | Not built. The simulator ignores `rate`, so every window of a 10 Gbit/s link would be ten times too short. |
| A stream for each hop | Not built. It never tests forwarding. |
| A stream for each frame and each stretch of one speed, with scaled sizes (chosen) | TSNKit forwards within a stretch. Each stretch is due when the next is released, so together they prove the path. |

Full frames at 10 Gbit/s take 5% longer on ticks. So windows are widened into their slot's spare time, by less than a tick
for each frame, and the command says where there is none. Our first files numbered nodes as the plant does; the simulator took
that, but TSNKit's network loader wants no gaps.

## Method

TSNKit's `simulation()` ran unchanged from outside the project, for at least three hyperperiods. A frame is late if it has not
arrived by its release plus its stream's deadline. TSNKit's own report cannot serve, since it counts from the end of the first hop.

The simulator visits every stream at every tick, which is too slow for thousands of streams. Our driver hands it only the ticks at
which something can happen, the streams due then, and a bisecting look-up of the open gate. On a TSNBench set, run both ways, the arrival times had the same count and sum.

## Results

| Ledger | Chains | Frames | Late frames | Late chains |
|---|---|---|---|---|
| A hand-written mill, 80 Mbit/s to 10 Gbit/s | 12 | 96,334 | 0 | 0 |
| The same from 66dbdd8, which cuts frames | 12 | 71,830 | 38,752 | 10 |
| Steelworks, 16 edge nodes | 120 | 103,665 | 0 | 0 |
| The same from 66dbdd8 | 120 | 103,402 | 1,192 | 6 |
| Steelworks, filled until half of 400 puts were refused | 194 | 157,264 | 0 | 0 |
| 26 TSNBench unicast sets, slots of 1 us | 1,374 | 8,223 | 0 | 0 |
| The same from 66dbdd8 (late in all 26) | 1,389 | 8,254 | 6,813 | 1,272 |
| Spoiled steelworks: one hop's amounts cut to just under whole frames | 120 | 103,665 | 736 | that one |
| Spoiled steelworks: one deadline set before its last hop | 120 | 103,682 | 20 | that one |

Two more TSNBench sets need cut-through, and admit nothing. A stream counts a frame once for each stretch. Without ticks,
66dbdd8 has 30,849 late frames in 10 chains of the mill, and 622 in 4 of the steelworks; whole frames have none either way.

We expected most of the old steelworks to be late, since `verify` faults 87 of its 120 grants. The likely reason is that TSNKit has no jitter, so a
frame that misses its first window still has the second chance that was meant for a late message.

The whole steelworks (3,000 chains) exports in 0.16 s as 39,528 windows, and in 0.8 s as 150,294 streams. It was not simulated.

## What TSNKit cannot say

- Nothing of jitter, second chances, clock error or the chance of a miss; nor of compute, standbys and moves.
- It forwards frame by frame after 2 us, where we forward whole messages after the link's delay. Within a stretch its frames can be
  earlier than ours, so it does not test a longer delay there. Between stretches the times come from our own `physics.h`.
- A series of whole slots is one open window, also on a link that is only partly reservable.
- Its simulator takes any number of queues, and we use one for each hop. Fitting a port into a switch's 8 is not tried.

## The rules in 0.7.0

### TSNKit

| In TSNKit | So the export |
|---|---|
| A stream is one frame, and nothing computes. | Has a stream for each frame, which ends at an edge node. Its `deadline` is when the next part of the path needs it. |
| Every link has 1 Gbit/s, a hop takes 2 us, and two nodes have one link. | Starts a new stream where that is not so, and scales each `size` to take its true time. |
| Frames start on ticks of 100 ns. | Widens windows into a slot's spare time. It says where there is none, since a frame may seem late there. |
| There is no jitter, and a frame takes one path. | Has each chain's present grant, without its standby or the grants of a timed change. |

Each hop has a queue of its own, so a busy port has more than the 8 queues of a real switch. TSNKit's schedulers, unlike its simulator, refuse a
stream whose deadline is longer than its period.

### What real switches could enforce

The ledger says that one chain may send so many bytes in one slot, and the agents keep that room for it. No single mechanism of real gear does.

| Mechanism | Would enforce | Would not |
|---|---|---|
| Time gates (802.1Qbv, `taprio`) | When each traffic class may leave a port | Which chain sends, or how much. Lists can be as short as 63 entries. |
| Stream gates (802.1Qci) | Each chain's window on the way in, and on some chips its bytes | Holding an early frame, which it drops instead. Some chips have too few entries for a ladder. |
| Launch times (`etf`) | When a host sends | Any budget |
| `SCHED_DEADLINE` | Processor time in each period | A table of slots, or anything on a GPU |

Switches also change their tables one at a time, and some only by a reset. So Hollowmere programs none of these mechanisms, and only an agent enforces the slots of a link.
[`export`](../docs/commands.md#export) writes each port's timetable, for your own tools. To use hardware switches, declare them as [ordinary switches](../docs/switches.md), across which chains book rates instead of slots.
