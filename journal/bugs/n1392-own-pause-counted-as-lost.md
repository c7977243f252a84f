# N1392: a sink that has been paused counts those cycles as lost

All processes of a cluster were stopped once, under a chain with a period of 10 ms and a deadline of 40 ms.

| Pause, ms | 200 | 270 | 300 | 350 | 400 | 600 | 900 |
|---|---|---|---|---|---|---|---|
| `host_lag` | 0 | 5 | 6 | 6 | 7 | 6 | 7 |
| `lost` | 0 | 0 | 1 | 7 | 12 | 31 | 61 |

All of these should be `host_lag`. By the code, the waking sink answers a question for its counts before the late frames have come, and a cause that has been told stands.
The sums fit the pauses.

**Fix.** An agent that wakes from a stall of 0.25 to 2 s notes `host_lag` for each cycle whose deadline fell in it. A frame that still comes in time overrides that. After a longer stall its node has failed, and the controllers count the cycles as `lost`.

**Test.** `Frames.N1392*` failed without the fix.

Twice a chain in a batch also counted one `no_grant` beside its `host_lag`, while single agents were held up for as much as 0.3 s. That is a true cause.
A stall that lasts until the verdict gets its chain repaired, and the old grant is freed while late frames are still on it. `TracedSeeds.W17…` shows that no shorter stall costs a grant.
