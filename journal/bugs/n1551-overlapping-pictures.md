# N1551: an earlier phase overlapped a hosted camera's pictures

**Found by.** An independent tester, which is a model.

**How it showed.** A put or a drain gave a chain an earlier phase. The next picture was released up to 152 ms before the last was through at its booked pace, and up to six frames were lost.

**Cause.** A grant leaves its pacer time to rest between its own instances. Nothing related the old grant's last picture to the new one's first.

**Fix.** The planner checks that (`planner/camera_phase.h`). It tries the present phase and up to five others that are late enough, and otherwise refuses. A chain that is out may still take any phase.

**Test.** `HostedCamera.N1551…`. Two of the three failed without the fix.

**Cost.** A put with a much earlier `release_us` needs steps or `interrupt`, and a drain can be stuck where it would have lost a frame.

**A new period** was not checked. The planner now checks it for an instant at which both periods begin, and the ledger arms the change for the first instant that is as good (`model/picture_overlap.h`). That can put a switch off by up to a hyperperiod.

**A put beside a timed change** was judged by whichever grant suited it ([N1842](n1842-timed-phase-taken-for-the-present.md)). The ledger knows which has the camera when, and refuses a phase that does not fit between them (`ledger/timed_phase.h`).

**What is left: an abort that leads back from a much later phase.** The camera is then still sending the trial's last picture when the old phase wants the next, so the two cannot both be on time. An abort can neither wait nor be refused.
Leaving one turn out would lose that cycle instead. Only refusing every such later phase would help, also for all the changes that succeed, and `HostedCamera.N1551ALaterPhaseDoesNot` and a tester's script rely on it. `HostedCamera.N1551AnAbort…` is marked.
