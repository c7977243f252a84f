# Why passive ports closed at two thirds of their rate

**The problem.** At the 30th refusal, a steelworks with 128 kB a port held 67 to 79% of what it holds with agents, and `campus` 60 to 68%. The aims are 80 and 90%.
We listed the ports that the first refusals named, with every segment on them. The two plants had different causes. Counts here are at the 30th refusal, on the seeds 1 to 3
that we tuned to. [Figures](../docs/figures.md#on-passive-switches) has other seeds.

## The steelworks: a frame and a fraction for every chain

A cell's uplink was full at 51% of its rate, with 52 segments. Their frames made 80 kB of its bound, and their rates times their lags most of the rest. But most of those segments
send a frame only every 400 to 6,000 µs, and the queue peaks within about 150. The bound gave each a fraction of a second frame, which cannot exist.

**Our wrong guess,** twice, was that a staircase does not add up segment by segment. Its values at fixed instants do. So each input of a port keeps 32 sums.

| Option | Result |
|---|---|
| One instant, and the old bound after it | By our arithmetic a third of the gain. Not built. |
| A second straight line for each segment, through its first two stairs | By our arithmetic half of the gain. Not built. |
| The exact staircase | Each check would sort all of a port's segments, and a pacer that is faster by one part in 10,000 could add a whole frame. Not built. |
| **32 steps** | Below. A frame that comes a little early is covered by the next step's sum. |

| Frames that the port sends in a step | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| No steps | 3,384 | 3,677 | 3,444 |
| 2 | 3,466 | 3,860 | 3,679 |
| 3 | 3,779 | 3,896 | 3,824 |
| **4** | 3,828 | 3,904 | 3,882 |
| 6 | 3,634 | 3,896 | 3,758 |

Short steps end too early, and long ones overstate too much. **The price** is that the pacer must wait as long after a short frame as after a full one. Otherwise a message's tail and the next
message's head break the count. That costs each message half a frame of rate. Where rates bind, as with 512 kB and stalls of 4.3 ms, seed 1 fell from 3,384 to 3,308.
A hosted camera's pause follows each packet's end, so its frames are not counted.

## The campus: each chain's guess at a port's future

Two experiments showed that neither the rates nor the senders were the cause.

| `campus` | Seed 1, of 14,992 with agents | Seed 2, of 16,178 |
|---|---|---|
| As it was | 10,348 | 8,929 |
| With a `send_window_us` of 0 | 10,364 | 8,058 |
| With every queue taken to be one frame, so that only rates, lanes and trees bind | 14,991 | 15,380 |
| Whole frames, and shorter allowances in the cards | 10,989 | 8,532 |

So pinned trees and steady rates cost at most 5%. The loss lay in the choice of `queue_us`. A chain guessed each port's later need from its own lag there, and later chains kept to that limit.
A branch with a dozen cameras got 640 to 1,300 µs, since its first chain was a small one with 5 ms in its own card. That is harmless for the small chain, but every picture after it then brought a burst of
that length to the tree's root. And the root's trunk got as little as 350 µs of the 840 that its memory holds, since its first chain was a camera on the root itself.

**The rule.** A port's need depends on the devices behind it, and on the tightest port ahead. `planner/queue_forecast` pours all devices along their shortest ways, fills the tightest port, and asks the ledger's own
arithmetic for each queue. "Hot" is the 30 fullest trees of a campus, with 2,545 and 2,669 chains. Where it has no 30th refusal, the count is of all that it holds.

| Step | Hot 1 | Hot 2 | `rings` 1, whole load |
|---|---|---|---|
| Whole frames alone | 1,908 | 1,724 | 1,217 |
| The forecast for trunks | 2,047 | 2,164 | 1,216 |
| And short allowances in devices' cards | 2,520 | 2,459 | 1,260 |

The two only work together. Earlier we had tried a forecast of each port's load, on `rings` and `rooms` alone, and dropped it. Taken out of the final rule one at a time:

| Without | Hot 2 | `rings` 1, whole load |
|---|---|---|
| Nothing | 2,468 | 1,269 |
| Lowering a port's limit to the forecast | 2,434 | 1,253 |
| The rounds that lower the rates where memory is short | 2,400 | 1,262 |
| Less headroom in a card | 2,461 | 1,250 |

Any weight moves hot 2 by about 80, so those are weak evidence. Short allowances have a price: a camera on a gigabit cable that later feeds three more chains can find its own card closed. So they apply only
where the forecast says that a port ahead needs 60% of its memory. A small plant with large buffers keeps the long ones.

**Shared memory.** The largest building of seed 2 then filled the 32 MB of its doors, and took no further chain, since even an idle port needs 3 kB. Each tree's traffic was spread over all racks. A port of 100 Gbit/s needs no memory
for ten inputs of 10, and much for fifty. A route now pays for the memory that it adds. That building alone went from 1,476 to 1,946 of its 1,958 chains. A flat fee for each new input gave 1,937.

## Chains in a hurry

New seeds of `campus` then gave 95, 79 and 84%, so we tuned on the last two, and measured again on others. The hot trees alone had hidden a cause, since their servers were idle. On the whole campus,
ports with a forecast of 700 µs had limits of 30 to 60, each set by one chain.

- A fallback reached a reserve that lay early in the period, by sending at twice its twin's rate with no time for any queue. Now a chain keeps 70% of its time for sending while it has other places to try.
- A chain that barely fitted one port cut its allowances at all ports, also on its result's way back. A PLC's cable with four small messages then refused all others. Now only the ports before the full one are cut.
  We had built that once and dropped it, since it changed nothing on the hot trees.

| Step | Seed 202, of 15,014 | Seed 203, of 15,464 | `rings` 202, whole load |
|---|---|---|---|
| Before | 11,863 | 13,002 | 1,123 |
| Both; on `rings` all of the gain is the second's | 13,364 | 13,147 | 1,155 |
| And 1.4 times the forecast, in place of a margin that falls with the root of the devices | 13,518 | 13,589 | 1,163 |
| With 1.7 times | 13,209 | 12,903 | 1,164 |

The margin costs about 3% where all cameras really are alike.

## What failed

- **Fewer frames in a trunk's forecast.** With 0.6 of them, the steelworks with 512 kB fell to 88% on one seed. We first blamed the cards, and longer allowances there made it worse.
- **Giving up the last of a chain's slack in smaller steps** changed no count.
- **Shorter allowances in the steelworks' cards.** With 0.35 of the next port's memory in place of 0.45, one seed of four gained. With 0.28 all lost 5 to 14%, since the cards closed first.
- **A higher fee for a sender's second trunk** changed the steelworks by about 1%, either way.

## What is left

With 128 kB the busiest cell's uplinks still run out of memory, at 65% of their speed with 53 segments each. Their frames alone are 82 kB. On `campus` most ports that refuse are at 70 to 95% of their speed.

Passive `rings` hold 9 to 11% fewer chains when they are planned together with their priorities than one by one, and 1% more with one priority. We have not looked at which chains put out which.

With stalls of 4.3 ms in a period of 10, a sender has 5.7 ms for its message, so its rate is 1.75 times its mean. The busiest uplinks then run out of rate. No choice of queues helps that, while a rate counts at all times.
