# Claims on the reserve

## The problem

Four open bugs let a protected chain lose more than its `gap_us`. They had one cause: a hop learnt of a fallback only from its frames, each of which carried one byte of urgency.

| Bug | What the hop did not know |
|---|---|
| K70 | That a better claim's first frame was about to come. |
| K40 | That a false alarm was over. Once confirmed, its claim held for 250 ms after its last frame. |
| N155 | Which node a rival took for dead, and when its silence began. So priorities counted only once both were confirmed, and every node that a rival covered counted as dead. |
| K41 | Anything of real frames, which pass another thread's arbiter. |

## The design

The node that starts a fallback sends a `ReserveClaim` down its path, with the silence, the far node and what the ledger kept reserve for. It waits for no slot or tick. It is repeated at each tick until the silence is confirmed,
and then every 62 ms. A link that was only late now tells of its end too, which withdraws the claim. Claims of real fallbacks take the same simulated links as all notices, so both arbiters hear them.
A frame now carries only one bit, which says that it was outranked upstream and needs nothing further on.

Simulated frames are served after the event, and each agent reads at its tick. So a rival with a shorter way could still take a past slot before the better claim is read. A simulated frame of a fallback
around only a link therefore waits until its silence is five ticks old. Real frames cannot wait, and their agents read claims at once.

| Option | Verdict |
|---|---|
| Put the far node and the time into each frame | It mends only N155, and makes each frame larger. Not built. |
| Keep a slot free for every installed fallback that covers the far node | It needs no message, but a cut cable would lose cycles to fallbacks that never start. Not built. |
| Priority first among all unconfirmed silences | Each late keep-alive under a high priority would then cost a real failure a cycle. It is used only for silences that began within two ticks. |
| Let real frames yield to simulated ones | That drops a real result to keep a wire free that nothing uses. Not built. |

## What it gains

Cycles that the chain with the better claim lost, in the scenes of `agent_test`.

| Scene | 0.4.0 | Now |
|---|---|---|
| K70: a fallback around a link begins its job 1.6 ms earlier | More than alone, in 6 of 12 cases | As many as alone |
| K40: a rival around a node, whose link is held up for 25, 40, 60 and 90 ms; the worst of five instants | 1, 1, 66, 66 | 0, 1, 3, 6 |
| K40: the same around a link | 0, 1, 3, 6 | 0, 0, 2, 6 |
| N155: two failures at once | 1 | 0 |
| N155: and it passes a live node that the rival covers | 94 | 0 |

## What no arbiter can do

While a link is silent, a late one and a dead one look alike. If two silences want one slot, one fallback loses it, and that may be the real failure's.
K40's test asked for no loss at all beyond `gap_us`. It now allows the cycles in which both links are silent, and none after that.

The same goes for the 45 ms that a higher priority waits. Say a low priority's fallback carries frames after a real failure, and a keep-alive is late under a high one. For the next 45 ms a hop sees the same whether that is a second failure or a false alarm.
If it gives the slot to the high priority, a false alarm makes the low one pass its `gap_us` after a single failure, which promise 7 forbids. If it does not, the high one passes its `gap_us` after a double failure, for which nothing is promised.
So no order avoids both, and only this one keeps the promise. Separate room for each fallback would, and that is a standby. The rest of K40 is therefore [a stated limit](../docs/protection.md#the-reserve).

## Wrong guesses

- I let a claim lapse when its silence ended. A fallback that starts four periods late still has frames waiting upstream then, and lost 3 or 4 cycles as its node came back.
- I broke ties by the grant's id alone. Two fallbacks of one chain then gave the last link to the one that was too late to be of use. Whoever has carried on a hop for longer keeps it, as before.
- My first tests of K40 and K70 passed on 0.4.0 too. In one the false alarm could never count as confirmed. In the other the fallback started so late that its first frames had been delivered already.
- A brief failure that was over outranked one that lasted, since it had begun earlier. An existing test caught that.

## Not done

The claims' cost in a large failure has not been measured. It is one record for each fallback and hop, in each of the first four ticks and then 16 times a second.
K41 also noted, from reading, that the ledger can take a graph's wider fallback for the one that carries. Either is a proven path with reserve, no case is known, and that is unchanged.

**N660 ([mended since](whose-reserve.md)).** In seed 22002845 of one build, an edge node with two links heard nothing for 58 ms. A real chain's fallback around it got no reserve for four frames, and passed its `gap_us` by a cycle.
I suspect that the deaf node took its switches for dead, so that its own fallbacks claimed the same reserve. That was not traced, and the seed passes on later builds.
`ShortGap.NorDoesOneThatHasRealFrames` now shows that cause: with a tick of 5 ms a deaf node starts a fallback around its live neighbour, and with 10 ms it does not. It does not show a rival's loss.

K40 is listed again after [a second reading](second-reading-of-the-excuses.md).
