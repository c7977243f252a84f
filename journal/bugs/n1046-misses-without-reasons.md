# N1046: `explain --misses` is empty or blames a link

Mended. Found by [a check from outside](../checking-real-frames.md).

**Symptom.** A new chain's sink had heard 3,000 times `late`, and no agent remembered a miss. Beside it, frames that an overloaded host had dropped were put down to a lossy link.

**Cause.** Cycles are counted only once a chain has run. And an overflow was blamed only if a later parcel of the same frame came.

**Fix.** For a chain that has yet to run, each dropped frame is listed. A frame that is incomplete after an overflow names the agent, and its sink counts it as `host_lag`. Its program has heard `lost` by then.

**Test.** `test_a_chain_that_has_never_had_a_result_shows_where_its_frames_end`, and the incomplete frame in `tests/agent/misses_test.cpp`.

**Open.** A frame of which the host has dropped every packet counts as `lost`. The kernel says only how many it has dropped, and the agent cannot tell such a frame from one that was never sent. `RealMisses.AFrameThatAnOverloadedHost*` is expected to fail.
