# N1831: a new spec's fallback did not stand in for a copy that never answers

Mended wherever the agent has any sign that the copy is at fault.

**Found by** the simulation.

**It showed** when a protected chain got a new spec while one copy of its model hung or overran. The fallback on the sound copy got no frame, so the sink missed more than `gap_us` allows.

**Cause.** It was the price of [N1130](n1130-trial-kills-the-last-copy.md). Until the program had answered one of a new spec's frames, every overrun was taken for a recipe that would hang the other copy too.

**Fix.** An overrun says nothing against the new spec if the process has not read the frame, as when it is paused. Nor does it if the program was overrunning already, on frames that it used to answer in time (`carrier/track_record.h`).
Three overruns still fail a trial, as the rules of changes demand.

**Tests.** `SickCopy` in `tests/simulation/last_copy_test.cpp`, and `AnOverrunSaysWhetherTheFrameWasRead` in `tests/attachment/deaths_test.cpp`.

**What is left.** A copy that has had no other frames, and first hangs on the new spec's, looks just like a deadly recipe. The fallback could start where nothing else needs its copy, but only its own agent knows that, and no message tells it why it was started.
`SickCopy.NorDoesOneThatHasHadNoOtherFrames` is marked as expected to fail.
