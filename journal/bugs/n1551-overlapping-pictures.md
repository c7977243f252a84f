# N1551: an earlier phase overlapped a hosted camera's pictures

**Found by.** An independent tester, which is a model.

**How it showed.** A put or a drain gave a chain an earlier phase. The next picture was released up to 152 ms before the last was through at its booked pace, and up to six frames were lost.

**Cause.** A grant leaves its pacer time to rest between its own instances. Nothing related the old grant's last picture to the new one's first.

**Fix.** The planner checks that (`planner/camera_phase.h`). It tries the present phase and up to five others that are late enough, and otherwise refuses. A chain that is out may still take any phase.

**Test.** `HostedCamera.N1551…`. Two of the three failed without the fix.

**Cost.** A put with a much earlier `release_us` needs steps or `interrupt`, and a drain can be stuck where it would have lost a frame.

**What is left,** from reading. The check does not cover a change of the period, an abort that leads back from a later phase, or a put beside a timed change with another phase ([N1842](n1842-timed-phase-taken-for-the-present.md)).
