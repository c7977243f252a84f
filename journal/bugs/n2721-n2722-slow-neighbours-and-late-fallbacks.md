# N2721 and N2722: a late fallback's input, and a slow job's batch mate

**N2722, mended.** Beside one camera whose frames are slow, one sound camera lost about half of its frames for seconds. It had once been in the slow one's batch, and then had one slow call of its own.
So it was charged 6 ms more, found no free room in which to clear itself, and each of its tries was in that batch again. A single slow call is now forgotten at the next slow batch. The test is `Conduct.OnePause*`.

**N2721, open.** A join can do without an input, and the stage that makes that input fails on the main path. The sink waits for the fallback's whole result until a quarter of its time is left.
In one plant the fallback was booked to arrive at 70 ms of 80, and the sink stopped waiting at 65. So every result was on time, but lacked the input until the repair.
`SparedInputsWithWaits.AProtectedGraphGetsASparedInputBackWithinItsGap` is marked for it.
