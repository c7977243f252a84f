# U5: killing a busy model can revoke its chains

**Open.**

**Found by** reading, when [the rules for crashing frames](../crashing-programs.md) were made.

**It shows** when a program has two copies, and one is killed with a frame in hand and stays away for 0.9 s. That frame's unprotected chain is revoked, though it would have run on the other copy.

**Cause.** The chain is kept from the last copy for the other chains' sake, since a crash on its frames looks the same.

**What was weighed.** None of these was built.

| Option | Why not |
|---|---|
| Read the exit status | The agent is not the parent. `/proc` has it only until the parent has reaped the process, and the kernel's own kill for lack of memory is the frames' fault too. |
| Let the SDK say that it is crashing | A fault in native code, or a hang, says nothing. Silence would again be no proof of a kill. |
| Give the chain the last copy after all | That is [N1613](n1613-crashing-frames-take-the-idle-copy.md): one camera then stops every line. |

Drain a node before its model is stopped, run three copies, or protect the chain.

**Test.** `IsGivenToAChainWhoseModelWasOnlyKilled` in `tests/simulation/last_copy_test.cpp` is marked as expected to fail.
