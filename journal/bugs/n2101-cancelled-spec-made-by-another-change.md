# N2101: one timed change put a cancelled one's spec into force

**Found by** an independent tester, which is a model. The fix of [N1983](n1983-second-timed-change-forgot-a-chain.md) caused it.

**How it showed.** A chain that one timed change kept was retired and put anew. It joined a second change, which was cancelled. At the first one's time it got the spec that only the second had asked for.

**Cause.** The order of two ids was taken to show that both changes had asked for the same spec.

**Fix.** A change now [knows each kept spec](../kept-specs.md).

**Test.** `Rehearsed.N2101…` in `tests/changes/outcomes_test.cpp`.
