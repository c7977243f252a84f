# N74: cycles that came on time were counted as lost

An independent tester that is a model found it. A sink's agent was out of touch for 10 s and then stalled for 0.7 s. All 10 s were counted as lost.

**Cause.** The loss was dated by the node's verdict, which goes by the agent's last heartbeat.

**Fix.** It is dated by the last of the node's links to fall silent, if that is later.

**Test.** `Counting.ASinkThatIsOutOfTouchLosesNothingUntilItsNeighboursMissIt` in `delivery_test`.
