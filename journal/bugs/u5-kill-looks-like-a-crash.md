# U5: killing a busy model could revoke its chains

**Found by** reading, when [the rules for crashing frames](../crashing-programs.md) were made. The fix of [N1783](n1783-unusable-copy-counts-as-left.md) widened it.

**It showed** when a program had two usable copies, and one was killed with a frame in hand. That frame's unprotected chain was revoked, though it would have run on the other copy.

**Cause.** The chain was kept from the last copy for the other chains' sake, since a crash on its frames looked the same.

**Fix.** The agent asks the kernel how the process ended (`attachment/exit_watch.h`). A signal that ends a process stays in `ShdPnd` of `/proc/PID/status`, which any user may read, until the parent reaps it. From Linux 6.15 on, a pidfd keeps the status after that.
A kill puts no chain under suspicion.

Frames can cause a kill too, so it still counts in these cases (`carrier/track_record.h`):

| Case | Since |
|---|---|
| SIGKILL, and `oom_kill` in `/proc/vmstat` has risen | A frame can exhaust the memory. |
| The frame was far overdue | A watchdog kills a process that hangs. |
| The copy has answered none of those frames, or was killed on them in the last 30 s | A program may kill itself. |

**Wrong guess.** The first version of this page took the exit status to be out of reach, since the agent is not the parent.

**Not chosen.** The ledger could store that a death was a kill, and excuse only a chain's first. That is a new field in heartbeats and in the log, for little more than the third row gives.

**Tests.** `KilledModel` in `tests/simulation/last_copy_test.cpp`, `tests/attachment/exit_watch_test.cpp`, and `test_a_model_that_is_killed_with_a_frame_in_hand_leaves_its_chain_the_last_copy` in `tests/e2e/test_crashing_programs.py`.

**Cost.** A model that sends itself such a signal on a running chain's frames loses one copy more than one that crashes, and so both of two.

**What is left.** A crash by chance with a frame in hand still keeps that chain from the last copy. So does a kill that the agent cannot see, as on an older kernel when the parent is quicker.
`KilledModel.SoDoesOneThatCrashesByChance` is marked as expected to fail.
