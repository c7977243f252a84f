# N1210: a slow call costs frames whose deadlines have time left

If one call in 50 takes 6 ms too long, four chains miss about 6% of their frames, with 17 ms of slack on a lane that is 70% idle. The call breaks its declaration, so no promise is broken.

**Cause.** A turn and its result have only their booked times.

**Open.** `bench/gpu/run.py slow-calls` [shows it](../a-real-gpu.md#the-slow-call). The marked test is `OpenFrames.ASlowCallOnAnIdleLaneCostsNoFrameWhoseDeadlineHasTimeLeft`.
It has one chain, so it shows the loss of the slow call's own frame, and not that of the lane's next ones.
