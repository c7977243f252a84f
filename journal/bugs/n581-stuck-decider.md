# N581: a leader whose decider was stuck kept the lead

**Found by** a reviewer that is a model, by reading, before the log of effects was released. With the leader's `decider` thread stopped, no other
controller had taken over after 60 s. Every entry passes through that thread, so nothing could be decided or repaired.

**Cause.** The replica gives up the lead if the `controller` thread is stuck. Deciding had moved to a new thread, which nothing watched.

**Fix.** A round of the `controller` thread counts only if the decider has no work, has finished some, or is computing. So a controller with a stuck decider
gives up the lead after half a second, and does not stand for election.

**Test.** `test_a_leader_whose_decider_is_stuck_is_replaced` in `tests/e2e/test_long_jobs.py`.
