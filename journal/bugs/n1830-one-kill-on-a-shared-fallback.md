# N1830: one kill on a fallback's copy stopped its chain, if others used that copy

Mended for a kill, and open for a crash by chance.

**Found by** an independent tester, which is a model, in a fix of [N1130](n1130-trial-kills-the-last-copy.md). No release had it.

**It showed** in a double failure. A protected chain ran on its fallback, and one of that copy's two processes was killed with the chain's frame in hand. The chain was `failing` until the process was back, or it found another node.

**Cause.** The fallback's agent does not know why the fallback has started. To it, this was the second node on which those frames had killed a process, so it kept the last one for the other chains.

**Fix.** The agent now [tells a kill from a crash](u5-kill-looks-like-a-crash.md), and keeps the last process only after a crash.

**Test.** `KilledModel.OnASharedFallbackLeavesItsChainTheLastProcess` in `tests/simulation/last_copy_test.cpp`.

**What is left.** The rule stays for a crash, since without it one camera stops the other lines with no fault at all. `OneCrashOnAFallbackCostsItsChainOnlyAMomentBesideOthers` in `tests/agent/quarantine_test.cpp` is marked as expected to fail.
