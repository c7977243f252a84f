# N1596, open: one lost heartbeat costs a triggered camera half a second

**Found by** an independent tester, which is a model. Ten frames of 50 ms were missed, and the sink heard of each.

**Cause.** Aravis waits 500 ms for an answer, and holds the lock that each trigger needs. In 0.8.26 that time is fixed when the library is compiled.

**What it needs.** A build of Aravis with a shorter time, or a control channel of our own. A second socket does not help, since the camera obeys only the one that has control. [Failover](../who-controls-the-camera.md) takes six heartbeats a second where there was one, so a lossy cable now shows this more often.

**Test.** Its script in `tests/known/finds/open.txt` is expected to fail.
