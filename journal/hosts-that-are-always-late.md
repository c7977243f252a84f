# Hosts that are always late

**The problem.** On [the campus on separate machines](where-the-time-goes.md#the-hosted-campus-on-separate-machines) a chain said `running` and gave no result for up to 168 s (N2764). Each gap lasted exactly while a trial was open.
Those hosts are always a millisecond or two later than declared, so every frame lives by [going late](late-frames.md). But a grant on trial, in a move or on a fallback kept to its booked times. So the move never ended, and the old grant dropped all frames too.

**The rule.** Every grant's frames go early and late. Work outside a booking takes only room that nobody can claim, so the grant's phase never mattered to a proof.
A trial still judges links and stages by their booked times. Only these hops wait for their booked start, and they too may go late:

| Hop | Why it is never early |
|---|---|
| A link whose slots or pacer two grants share | The frame is sent once, and one that went ahead would have the pacer when the other grant needs it. |
| A join that two grants have on one node | It has one turn, and the grant that lacks an input would take it first. We first held back only joins with the same slots, and a result lost an input. |
| A fallback's job | It gets its kept frames all at once. When we let them go early, two deadly pictures killed both processes of the spare node within 4 ms. |

## What each change gains

`tests/simulation/late_agents_test.cpp` makes each wake-up of a carrier 1.25 to 2.5 ms late. Its chain has a period of 20 ms and a deadline of 150, across passive switches. Semicolons separate three seeds.

| | Before | All grants go early and late | And late messages leave their pacer |
|---|---|---|---|
| A drain: failures in 250 frames | 228; 242; 232 | 90; 0; 0, and those two moves had not ended after 5 s | 0; 0; 0 |
| A new spec's trial | No result | Aborted | Passes, with no failure |
| On a fallback | Some fail | Some fail | None fails |

On the separate machines the two together took the gaps of over 20 s from 36 to 0, and `jitter` from 21% of the misses to 2%. That was one run of each, on different machines. With real processes, protected chains that had been moved lost 0 of 4,013 frames to 90 pauses of 10 ms, where they had lost 10 to 33 (N2806).

**Our guess was that the first change would be enough.** But a segment is planned at its lowest rate, so its pacer is busy for up to 94% of a period. A late message had to leave it rested for the next one, and so could be late by only the other 6%, whatever its deadline.
A message whose run was longer than 100 ms could be neither early nor late at all.

| Option | Why, or why not |
|---|---|
| Let it delay its chain's next frame | One late frame would make ten more late, each without a claim. The proof counts only the first. |
| Book a higher rate | It costs chains on every plant, and the trunks of a campus have none to give. |
| **Send the rest as ordinary traffic** | Chosen. That is the free room of a passive switch, and the proofs assume such traffic already. It has a pacer of its own, at twice the booked rate. A flood can lose it. |

A paced parcel's age now includes the time that its sender has lost, so that a late host does not get its way degraded. We did not measure that by itself.

## A chain with no results

The ledger knew of sources and stages that fail every frame, but not of frames that are all late or lost. A sink's agent now reports that as its program's drought, by the same fields, and the chain is `admitted` with the reason `failing`.
Any word that comes in time ends it, also a skip. At first a sink whose outlet had been made anew never said so, and two seeds kept a sound chain `admitted` for good.

The new rule also showed [an older fault of late answers](bugs/n2940-a-grace-delayed-the-fallback.md).

## What stands in the way

**On the campus,** loops of 4 and 8 ms have four fifths of the misses. Their deadline is one period, and those machines pause for up to 63 ms. No use of slack can save such a frame.
We considered frames that are over a period late. Only one of the campus's nine kinds has the deadline for that, so we left it.

**Beside a batcher,** [the figures](../docs/figures.md#beside-a-plain-batcher) miss three aims. To see what the camera's pace costs, we let the benchmark's cameras ignore it, which no proof allows:

| A picture takes | 3.9 ms, as booked | 1.5 ms | 0.3 ms | The batcher |
|---|---|---|---|---|
| Median with 32 cameras, ms | 10.4; 10.7; 10.0 | 7.9; 8.0; 8.1 | 6.7; 6.7; 6.6 | 6.0; 5.5; 5.4 |
| Missed of 9,250, with 37 | 157; 12; 34 | | 93; 0; 0 | 6; 10; 3 |

- **The median.** The pace is nearly all of the gap. A port's proof books each rate at all times. One that counted whole pictures could allow about 1.5 ms, since 32 of them at once would then just fill the switch's 4 MB. That would still be 1.3 to 1.5 times the batcher's.
  To get within 1.25, ports would have to be booked by time, and cameras would have to keep to their phases.
- **With the stalls declared,** 30 cameras are admitted, and their misses lie at the camera or on its way in, after a stall. That plant declares none for the cameras. With the same profile on the cameras, not even 20 are admitted: the stalls of 10 ms then add up within the deadline of 30.
- **A slow model** costs the others 12 to 16 frames in its first 100 ms (N2725). Each of its four chains must overrun alone before it is charged its real time. A count for the whole program would be quicker, but would also charge the sound chains beside one slow camera. We did not build it.

**Not begun:** early states, a triggered frame in free room (N2561), and one strike count for sick programs. N2721 went away while fallbacks' jobs went early, and came back with the third row of the first table.
All jobs but those of a shared join, a chain on probation or a skewed node now wait for their lane in `dispatch/lane_starts`. If those did too, the second queue in `turns/calls` could go.
