# N1603 and N1618: a link that was a little too slow stayed `healthy`

**Found by** an independent tester, which is a model.

**It showed** with 2.5 ms of extra delay. Every real frame was late. A repair over that link stayed `displaced` and held up other puts, and a running chain stayed on it.

**Cause.** A late frame counted against its link only if the last keep-alive was over 4 ms late, since one keep-alive may be late by a busy host's fault.

**Fix.** The agent also keeps the least delay of all keep-alives of the last 0.25 to 0.5 s, as far as their round trips bear it out (`agent/lasting_delay.h`). If that exceeds both the profile and 1 ms, one frame that misses its slots degrades the link. A starting repair holds up requests only for its two seconds.

[N1780](n1780-link-under-a-millisecond-slow.md) is about a link that is less than 1 ms too slow.

**Test.** `RealDelay.SoIsOneThatIsOnlyALittleSlowerOnceThatCostsFrames` in `tests/agent/real_frames_test.cpp`.

**Cost.** A link with an undeclared delay is degraded sooner.
