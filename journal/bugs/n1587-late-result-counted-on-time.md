# N1587: a late result counted as on time

**Found by** an independent tester, which is a model.

**How it showed.** A sink and its agent stood still across a deadline. The sink heard `late`, and the cycle was counted as good.

**Cause.** A result that had left the socket was on time, however late the agent looked.

**Fix.** If it looks more than 1 ms late, the agent waits up to 220 ms for the sink's own answer.

A sink answers only when it asks for its next result, which can be later still. So it now also sets a byte in its shared memory at the moment at which it finds a result late, and the agent reads that.
A new record would have made agents of 0.5.0 hang up, and an early answer would have freed memory that the program still reads.

**Tests.** `Attached.AnAgentThatLooksLateLetsTheSinkSayWhetherItTookAResultInTime` and `Attached.AResultThatIsTakenLateIsAMissThoughTheSinkThenStalls` failed before.

**Cost.** The byte needs this release's `hollowmere.h` or `hollowmere.py` in the sink's program.
