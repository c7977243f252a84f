# N1830: one kill on a fallback's copy stops its chain, if others use that copy

**Open.**

**Found by** an independent tester, which is a model, in a fix of [N1130](n1130-trial-kills-the-last-copy.md). No earlier release had it.

**It shows** in a double failure. A protected chain runs on its fallback, and one of that copy's two processes is killed with the chain's frame in hand. The chain is `failing` until the process is back, or it finds another node.

**Cause.** The fallback's agent does not know why the fallback has started. To it, this is the second node on which those frames have killed a process, so it keeps the last one for the other chains.

**Tried.** The tester's case had no other chain there, and now costs 0.9 s. The rule stays for a shared copy, since without it one camera stops the other lines with no fault at all. The leader knows both deaths, but has no message with which to tell an agent.

**Test.** `OneKillOnAFallbackCostsItsChainOnlyAMomentBesideOthers` in `tests/agent/quarantine_test.cpp` is marked as expected to fail.
