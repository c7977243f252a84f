# N53: without a jitter profile, overruns never counted

**Found by** an independent tester that is a model.

**How it showed.** A stage took 70 ms of its 30. Every miss was `host_lag`, the node was never given up, and the chain stayed `displaced`.

**Cause.** An overrun was the host's if the call had left the program less than its whole time. With no slack after the job, that is so for a
call that is one microsecond late, and so for every call.

**Fix.** A late call excuses a program only while it is not known to be slow. It is known to be once one of that stage's turns has been in a
process for longer than it is owed, and until one is answered within that time. So the first overrun is still put down to the host.

**Test.** `RealJitter.AHostThatIsALittleLateExcusesOnlyAProgramThatKeepsToItsTime`.

**Not chosen.** A tolerance for the host's lateness would blame a program that needs nearly all of its time, and would still excuse short jobs.

**Cost.** None.
