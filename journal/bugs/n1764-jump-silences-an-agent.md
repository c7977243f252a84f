# N1764: a jump of an agent's clock silenced its devices for minutes

**Found by** the simulation in CI. It came with [the wait for the time reached](n64-instances-after-time-goes-back.md), and no release had it.

**How it showed.** An agent's clock jumped 301 s ahead and was set right at once. Its sinks heard nothing for the rest of the run.

**Cause.** The carrier looked for jumps only once it had served an instance. So its first, served by the wrong clock, counted as time reached.

**Fix.** It looks for them from its start.

**Test.** `TimeReached.LeavesOutAJumpOfTheClockBeforeTheFirstInstance` failed before.

**Cost.** None.
