# N2700: a carrier with a backlog served no lane

**It showed** with 200 control loops on a thread that was 88% busy. After a stall of 1 ms, 60% of all frames were late, and stayed so until most chains had been shed.

**Cause.** Lanes were served only when no task was due, so that batch mates could meet. A nearly full thread needs 10 ms to make up for one, and has a task due all that time. Every frame that it began meanwhile lost its claim.

**Fix.** After 0.2 ms of such work the lanes are served between the tasks (`Dispatcher::serve_lanes`). [Small frames](../small-frames.md) has the figures.

**Test.** `Shedding.AThreadThatStaysBehind…` in `tests/agent/overload_test.cpp`.
