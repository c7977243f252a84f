# N2282: `keep-awake` used up a container's quota

**It showed** when an agent had a quarter of a core, and needed about a tenth for one paced stream. It lost 34 to 60% of the frames.

**Cause.** The thread spins at the idle priority, which yields to other work but counts against the quota. Linux then stops the whole group until its next period.

**Fix.** It does not spin under a quota of less than two cores. It takes at most one, together with the thread whose core it keeps awake.

**Test.** `KeepAwake.StartsNoThreadUnderAQuota…` in `tests/agent_host/keep_awake_test.cpp`.

**Left.** The quota is read once, when the first frames come. Programs in the agent's own container can still use up a larger one sooner for the spinning.
