# N2148: one bad picture stopped a chain with a standby

**Found by** an independent tester, which is a model, in a fix of [N1130](n1130-trial-kills-the-last-copy.md). No release had it.

**It showed** with two shared copies of two processes each, and no supervisor. One picture crashed a process on each, and the chain got no result again.

**Cause.** Both copies kept their last process from the chain's frames.

**Fix.** Only the standby's copy does, as with a fallback. One copy is enough for the other chains.

**Test.** `KilledModel.ThatCrashesOnOnePictureCostsAChainWithAStandbyOnlyThat` in `tests/simulation/last_copy_test.cpp`.

**What is left.** A standby that has outlived its first grant still counts as one to its agent, and so does the new standby beside it. Such a chain then waits for a dead process to be replaced, as in [N1830](n1830-one-kill-on-a-shared-fallback.md).
