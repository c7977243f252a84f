# Frame rates

## The problem

An engineer's first camera ran at 30 frames a second. 33,333, 33,330 and 33,350 us were all refused, because a period had to be
whole slots and divide the hyperperiod, and no hyperperiod helps: a third of 100 ms is no whole number of microseconds. The
nearest that worked was 25 ms. It booked a third too much, its proof knew nothing of a frame's wait for the next instance, and
the sink counted 40 cycles a second of which 10 did not exist.

## Options

| Option | Result |
|---|---|
| Book the next faster period, with the wait in the proof | Measured below: 74 to 82% of the fluid limit. It survives as the case of one instance. |
| Plan over the whole 100 ms, with the same runs shifted by `ceil(k * 800 / 3)` slots | Not built. It was the first design. Folding what is free is easy, but a grant can meet itself an instance later: a 40 ms job at 30 fps, or a frame that takes half the link. The timetables, the link tables, the gaps and the prices all know "meets itself" only as "a period later", and each would have needed a second notion. |
| Plan with 266 slots, and shift the same runs | Wrong, on paper. A run that lies one period on is 266 slots after the release, but the next instance starts 266 or 267 later. So it falls on one of two slots, and needs a guard slot on every hop. |
| Plan each instance as a chain of its own | Not built. Three searches, which may pick three paths, and every rule about a chain's grants (moves, standbys, fallbacks) would have had to learn about groups. |
| **Plan with 266 slots, and let the last slot of a period stand for two where the period has 267** | Chosen. |

The last one makes the runs of the instances differ, which is why it was not the first idea. But that costs nothing, since they
are derived and never stored. The search did not change at all. It reads a row of 266 slots, folded from the 800, and is given a
deadline that is shorter by the wait. A leap slot only stretches time and adds room, so what was proven without leap slots holds
with them, a little later. The ledger holds one grant, so moves, edits, standbys, repairs and shared slots needed no new rule.
The loss is 2 slots in 800.

## What it holds

`bench/planner/rates.py`, mean of three seeds: chains held at the 30th refusal as a share of the fluid limit, and the share of
the scarce resource that real frames then use. The hyperperiod is 100 ms unless it says otherwise.

| Scarce | Chains | `rate_hz` | the next faster period | `rate_hz`, hyperperiod 10 ms |
|---|---|---|---|---|
| lanes | 10 ms alone | 100.0% (load 99.9%) | 100.0% (load 99.9%) | 100.0% (load 99.9%) |
| lanes | 30 fps alone | 99.7% (load 99.6%) | 74.7% (load 74.8%) | 29.7% (load 29.7%) |
| lanes | 30 and 60 fps | 99.7% (load 99.3%) | 74.3% (load 74.6%) | 45.1% (load 45.1%) |
| lanes | 30, 60 fps and 10 ms | 99.6% (load 99.3%) | 81.3% (load 80.4%) | 54.9% (load 54.7%) |
| trunk | 10 ms alone | 99.8% (load 99.7%) | 99.8% (load 99.7%) | 99.8% (load 99.7%) |
| trunk | 30 fps alone | 99.6% (load 99.4%) | 74.6% (load 74.7%) | 30.4% (load 29.9%) |
| trunk | 30 and 60 fps | 93.0% (load 90.0%) | 76.8% (load 74.0%) | 45.5% (load 44.9%) |
| trunk | 30, 60 fps and 10 ms | 90.8% (load 87.2%) | 82.2% (load 76.9%) | 53.7% (load 50.7%) |

The weak case is a full trunk with both rates, where one seed gave only 88.5%. Periods of 25 and 12.5 ms fill 99% of what they
book there, so the loss belongs to the rates. The likely cause, not tested: the two halves of a 30 fps period are 133 or 134
slots apart at 60 fps, so each edge of a run is blurred by a slot, and runs on that link are only 2 to 8 slots long.

## Decisions along the way

- **A frame is named by the time at which the camera takes it**, not by its instance. Then the sink's deadline includes the wait
  with no extra rule, and idle instances are never counted. Naming by instance failed on paper: after a repair with another
  phase, windows of 266 and 267 slots can get two frames or none, and a third of the cycles would read as lost.
- **The pattern does not depend on the deadline.** Booking faster by itself where the wait takes much of the deadline looked
  kind. But a later deadline could then change the pattern, so that an edit would not keep its grant, and the best deadline on
  offer would be for another booking than the one refused. A refusal names the `period_us` that halves the wait instead.
- **29.97 has no special case.** It takes the instances of 30, and a frame can wait a whole one, 33 ms. That is the truth for
  any source that drifts against plant time.
- **The allowance for leap slots is linear in the deadline.** Counting whole periods is up to a slot tighter, but then a
  deadline that is 1 us later can leave less time.
- **A fixed phase is `trigger_us`.** A checker that knows only periods requires each listed grant to have the spec's
  `release_us`, and three instances have three.
- **At most 32 instances**, since each is listed in every status. 997 Hz books 1,000 in one instance, not 997 in a second.

A checker that knows only periods proves each listed instance from its own release. It does not see the wait; `verify` and
`simulate` do.

## Wrong guesses

- That 30 fps and 10 ms chains would ruin each other's lanes, since 266 and 80 share almost nothing. They reach 99.6%. The
  planner already prefers nodes whose jobs have the same period.
- That the first violations in the seeded simulation came from rates. With no chain at a rate, and with all, 400 runs of the
  protection scene had 10 and 11, of the same kinds.
