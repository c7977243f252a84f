# Whole frames

## The problem

A grant could cut a message at any byte. Ethernet cannot: three quarters of the steelworks' grants could not be carried in
whole frames, and an outside simulator had 10 of 14 chains late on a ledger that passed `verify`. Our own simulator agreed with
the proof because both followed the same wrong sentence. The rule now is that a frame lies within one slot's amount, or
within a series of slots that the hop holds whole. Each frame is padded, where only a short message was.

## The proof and the physics

A hop's runs become windows. A later start never ends sooner, so the window that takes the last frame only moves forward, and
all chances of a hop still take one pass. The simulator has a loop of its own, and both are tested against a third that sends
frame by frame.

Stored grants must go on delivering under the old rule. Keeping the old code beside the new would have doubled both. But a
cut frame is a frame of one byte, so `Grant::cuts_frames` only picks the frame size and the padding. The converter sets it on
the grants that the new rule does not prove.

One thing is no longer monotone: making a link *faster* can break a grant, whose slots stop being whole.

## Taking bytes

| Case | What is taken | Why |
|---|---|---|
| One chance | Each frame's first place. Slots are held whole only where that gains a frame. | Otherwise what they have left serves small messages. |
| Chances that overlap | Full frames from the end of the window, as many as it lacks. | First places for each would fill every slot of a stretch: about 13.9 kB a slot for a 16 kB message, against 8.2. |
| A message that is spread | Frames evenly, and none is spread where a slot would lose more than an eighth. | At 2,500 bytes a slot, one frame in each wastes 38%. |

We expected whole frames to cost a few percent and a long fight. The first version already met the marks.

| Version | Compute runs out | Backbone runs out | Streams, seed 1 |
|---|---|---|---|
| Cutting frames (6 seeds) | 97.4 to 97.8% | 98.1 to 102.3% | 5,513 |
| Whole frames (6 seeds) | 97.3 to 97.8% | 95.7 to 99.8% | 5,446 |
| A spread message starts at the emptiest window, not at the edge of a booking | | the same | 5,474, from 5,441 |
| Its last frame goes where no full one fits (60 seeds) | | least 95.7% from 94.6; mean 98.4% from 98.1 | 5,483 |

The edge of a booking was the wrong place because a spread message has edges inside it (two frames, then one), so the next one
piled onto it. A test with 24 slow messages and one quick one showed that.

On a full backbone link 96.6% is useful, 2.1% is left over in slots and 1.2% goes to ladders. Spreading from a load of 20%
instead of 40% gains 0.1% and 12 streams, but lengthens most grants on every plant, so we left it. Not spreading at all loses 45 streams.

## Frames longer than a slot

At 100 Mb/s, or with slots of 1 µs, a frame needs empty slots in a row, and a link is packed like a lane. The old placer set the
phase by one link and took the first room on the others. On TSNBench's 160 sets that fell from 103 fully placed to 66. And
eight slow streams, at 24% of a link, shut out one with a quarter of their period.

The aligner gives each start on each hop a harm: the empty slots that it takes and what it leaves on each side, as each
booked period sees the link, over the square of the link's idle share. The phase and the waits are then one shortest path
through the hops, in time linear in the period. Waiting gets dearer until the waits fit the deadline, and at the last price the
result is the least wait that the route allows.

| Sets fully placed, of 160 | In the file's order | Shortest period first | After up to 60 reorderings |
|---|---|---|---|
| Cutting frames | 103 | 149 | |
| Whole frames, old placer | 66 | 131 | 145 (40 rounds, refused streams to the front) |
| Aligner | 120 | 134 | 154 (each refused stream to half its place; 150 if to the front) |

Sweeps moved the first two columns by about 4 sets, which is noise, except for these.

| Tried | Result |
|---|---|
| A cut costs 0.25, 0.8 or 3 frames | 120, 135 and 123 sets, shortest period first |
| Counting the remainder of a gap modulo a frame | 112 to 114; frames have several sizes |
| Preferring small gaps, as for jobs | No gain |
| Always keeping room for a half and a quarter of the period | It scatters the shortest period itself: 121 at a weight of 0.3. Now only while no shorter one is booked, and if that would hold six frames. |
| Letting that weight fade with the number of chains | Good on TSNBench, but the eight slow streams shut out the quick one again |
| The aligner for jobs too, on every plant | 95.0% of the compute limit against 97.5%. It took any end of a gap, not the best gap. On routes that do use it, jobs now bring the placer's own ranking. |

The sets that stay unplaced are nearly all those whose deadlines leave about one frame of waiting on four to six hops.
