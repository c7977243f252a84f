# The bound on a passive switch's queues

**The problem.** A passive switch drops what does not fit its memory, so a grant must prove that it never comes to that. The plain bound gives each port the sum of its
segments' bursts. It is safe, but a steelworks with 128 kB for each port then met its 30th refusal at 2,719 chains, against 4,540 with an agent on every switch.
[The manual](../docs/switches.md#the-rules) has the rule that we kept, [Figures](../docs/figures.md#on-passive-switches) its results, and [segments](segments.md) the rest of the design.

[Port levels](port-levels.md) has since replaced the `queue_us` for each port, and the forecast.

We tuned on seeds 1 to 3, and measured on 101 to 103. A bare count below is of seed 1's steelworks, at the 30th refusal.

## Who chooses a queue's length

| Option | Why, or why not |
|---|---|
| Work out each port's true delay from the ports before it | Tightest, but a new chain would change the proofs of chains that it never meets, and a ring needs a fixed point. |
| A fixed budget for each port, in the plant | The check is local, but the operator must guess it, and one tight chain needs the same budget as a slow camera. |
| **Each segment states a `queue_us` for each port** | The check is local, and choosing is the planner's policy, which can change without a change to the ledger. The price is that a port's tightest chain limits it until that chain leaves. |

## Counting each input's line rate

Bursts that come in over one link cannot arrive faster than that link. This adds one sum for each pair of ports.

| Plant | Sum of bursts | With line rates |
|---|---|---|
| Steelworks, 128 kB for each port | 2,719 | 3,248 |
| Steelworks, 512 kB | 4,047 | 4,535 |
| `rings`: share of the offered chains held, and the count at the 30th refusal | 52%, 426 | 88%, 915 |

## Steady rates or timed ones

A rate counts at all times, although a sender uses it only during its run. The other side of this trade is to count it only around the run, so that
chains of different phases share a port. `bench/timed_rates.cpp` (last in 4665c882) built that with the same sums, and played both rules packet by packet.

| Plant and seed | Steady holds (at the 30th refusal) | Timed holds | With wrong clocks |
|---|---|---|---|
| Steelworks with 128 kB, 101 | 4,530 (2,973) | 4,543 (2,846) | No drops |
| `rooms`, 101 | 1,385 (1,339) | 1,428 (1,428) | No drops |
| `rings`, 101 | 1,238 (889) | 1,319 (1,099) | No drops |
| `rings`, 1, before the last tuning | 1,207 (915) | 1,317 (1,249) | Timed dropped 59 packets, and a stay reached 127% of its bound. Steady dropped none, and reached 79%. |

Timing gains at most 9% in chains held, though up to 37% at the 30th refusal on `rings`. The planner already picks the lowest rate that a deadline allows, so runs are long and most of them meet.
And it is safe only while every sender's clock is right. **We kept steady rates.**

## How the planner chooses `queue_us`

Too short an allowance closes the port to later chains. Too long a one uses up the deadline, and becomes a longer burst in every later port.

| Step | Result |
|---|---|
| A fraction of the room that is left | Each chain lowered the limit for the next. `rooms` held 69% of what 0.4.0 holds with agents. |
| The port's present need, and the spare time shared out towards a forecast of its load | 108% |
| A forecast of 40 frames at a card and 100 at a port, from 16 and 32 | 512 kB: from 3,634 to 4,533 |
| Fewer frames in the forecast of a large chain | `rooms` with one server room: from 62% of the offered chains to 75% |
| No more than the next switch can buffer | The same: 70% alone, and 83% with the last step. Both together cost `campus` 3 points. Without a floor of a few frames, this closed the cards of plants with small memories. |
| A fallback prefers its twin's ports, and skips spares whose ports are full | Edge protection: from 3,436 to 3,838 |

These gained less than 2%, and are gone: pricing a port by its marginal memory (3,248 to 3,308), a smaller share of a port for each card (3,245), a cap on the fallbacks' share of a
port (3,838 to 3,868), and refusing chains that would lower a port's limit.

## The aims, after the first round

| Aim | Result on seeds 101 to 103 |
|---|---|
| With 512 kB for each port, 95% of what agents hold | 100% |
| With 128 kB, 80% | **66 to 72% at the 30th refusal, so missed.** Of all 6,000 offers it holds 100% as many, since chains of other cells take the place of the refused. |
| With edge protection, 85% | 85 to 87% |
| 5 MB across three gigabit links and a job of 5 ms within 60 ms, from 129 | 53.9 ms, or 47.6 if the whole link is reservable |

With 128 kB the busiest cell's uplink runs out of memory. Much of each burst there is the sender's window: a `send_window_us` of 100 holds 3,752, and one of 0 holds 4,044,
which would both meet the aim. We left the default at 250, since we have not shown that an agent paces more exactly.
Counting whole frames as a staircase might gain a fifth, by our estimate. Its sums do not add up segment by segment, so we did not build it.

## A second round, with pinned paths

These are seeds 1 to 3 again. "Four buildings" has the 4,370 chains of four buildings of `campus` 1. [Figures](../docs/figures.md#on-passive-switches) has the results on new seeds.

| Step, by itself | Result | Kept |
|---|---|---|
| A sender keeps to the trunk that it uses already, so that each port has few inputs | 128 kB: from 3,160, 3,445 and 3,302 to 3,384, 3,677 and 3,444 | Yes |
| A trunk's allowance is at least 0.4 of the lag so far (0.6 kept) | Four buildings: from 4,001 held to 4,119. Their uplinks had been closed at a third to a half of their rate. | Yes |
| Where time is short, an idle port gets less headroom | `rings` 1 to 3: 20 more of 3,584 | Yes |
| A large chain forecasts a third as many frames | `rings`: about 2% more. But it took the steelworks with 512 kB from 4,520 to 3,861 on seed 101, where a large chain came first. Our own three seeds had not shown that. | No |
| A forecast of each port's load from the devices behind it | `rings` gained 0.5%, and `rooms` lost 0.3% | No |
| A burst grows in its sender's card only while it waits behind other ports' frames | 128 kB: 2% by itself, but 0.5% beside the first step. It would have been one more rule in the proof. | No |

Counting whole frames then still looked like the way to 80% with 128 kB. [The third round](full-queues.md) built it.
