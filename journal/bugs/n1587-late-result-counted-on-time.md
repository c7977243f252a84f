# N1587: a late result counted as on time

**Found by** an independent tester, which is a model.

**How it showed.** A sink and its agent stood still across a deadline. The sink heard `late`, and the cycle was counted as good.

**Cause.** A result that had left the socket was on time, however late the agent looked.

**Fix.** If it looks more than 1 ms late, the agent waits up to 220 ms for the sink's own answer.

**Test.** `Attached.AnAgentThatLooksLateLetsTheSinkSayWhetherItTookAResultInTime` failed before.

**What is left.** A sink that takes a result late in such a stall, and has not answered 220 ms after the deadline, is still counted as on time.
