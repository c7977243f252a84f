# N2142: a chain with a slow frame rate never left a failing copy

**Found by** an independent tester, which is a model.

**It showed** with `rate_hz: 5` on a plant with a hyperperiod of 10 ms. The chain missed 75 of 75 frames beside a sound, idle copy.

**Cause.** Such a chain books an instance every 10 ms, and the agent took that for the time between its frames. So each run of failures had ended before the next frame came. The holds on deadly and slow frames, and the room that is kept for an untried chain, had the same mistake.

So had a high priority's claim to a model's last process, which lost it 12 of 12 frames.

**Fix.** They all go by the length of the chain's cycle. The lower priority gives up only the turns that the higher one may use.

**Tests.** `SickCopy.IsLeftByAChainWithASlowFrameRate` in `tests/simulation/last_copy_test.cpp`, and `Shortage` in `tests/agent/shared_process_test.cpp`.
