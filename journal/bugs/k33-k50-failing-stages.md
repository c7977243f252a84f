# K33 and K50: a failing stage that is not judged

**Found by** reading. Both are open, and no fix was tried for either. The tests are in `tests/known/test_open_repairs.py`, and are expected to fail.

**K33.** With one copy of a program, [nothing tells its fault from the camera's](../sick-programs.md#whose-fault-is-a-failed-frame), so its chains stay `running`, and `status` names the program.
Revoking them would be wrong if the camera is at fault. Calling them `admitted` would be true, and would need a new case in the life cycle.

**K50.** A stage is doubted after 0.4 s of failed frames. Once a trial has begun, the old spec's stage gets no frame, so there is nothing to judge it by until the trial is over.
