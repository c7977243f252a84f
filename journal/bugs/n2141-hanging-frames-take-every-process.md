# N2141: frames that hung a model took every process of both copies

**Found by** an independent tester, which is a model.

**It showed** when a protected chain's frames sent the model into an endless loop. All twelve processes of two copies hung, and a sound chain was revoked.

**Cause.** A hang counts as a death after 1.2 s. Until then each further frame went to the next idle process, and those deaths all counted as one.

**Fix.** A frame that is overdue in a process counts as a death for as long as it stays there (`may_hang_too_many` in `carrier/calls.cpp`). So a chain's frames get no third process, no second one while they are on probation, and not the last one of a fallback's or a standby's copy.
That holds on such copies, and on those that another chain calls. Processes that hang one after another count as so many deaths.

**Wrong guess.** A frame first counted for 2 s unless it was answered, and seed 12 of the simulation lost frames after a hang had ended. It now counts only while its process is reported as stuck, and not once a process has been added.

**Not chosen.** To withhold frames after the first would stop a chain for a second whenever one process stalls.

**Tests.** `HangingFrames` in `tests/agent/shared_process_test.cpp`.

**Cost.** While two processes overrun on a chain's frames, a third does not get the next.

**What is left.** A frame is overdue only when it could no longer meet its deadline. If that leaves several periods, as many processes of each copy hang. To count a frame sooner on a fallback's or a standby's copy was tried, and a tester showed that it cost every other frame within a node's declared jitter. A batch's frames are not counted, since any of them may be the cause.
