# N81: a restarted agent withheld a result

An independent tester that is a model found it. A frame that was released 1.7 s after its sink's agent was back got no word, if its chain had a
standby.

**Cause.** The agent left out every cycle that had started before it, since its predecessor might have told of it.

**Fix.** Nothing is told before a release, so it goes by the earliest release that the cycle can have.

**Test.** `SlowChain.ARestartedAgentTellsOfAFrameThatIsReleasedAfterItIsBack` in `agent_test`.
