# N236: a change of the plant made a sound standby look missing

**Found by** an independent tester that is a model. The fix of [N176](n176-standby-shares-a-switch.md) caused it, and it was never released.

**How it showed.** On a ring, a device was added while an unrelated node was cordoned. Chains said `standby_missing` until the uncordon.

**Cause.** The repair kept a standby's mark whenever no pair apart was found and any part was closed, or the plant was full. On a ring there never is such a pair.

**Fix.** The mark stays only if there is one on the empty plant.

**Test.** `Copies.OfAPairThatNoPlanWouldPartAreKeptAndLackNothing`.

**Cost.** That question takes a planner of its own, for each marked chain that finds no pair apart.

**What is left.** On a full ring a pair can be too close, though one on the empty plant is not. Any change of the plant notices that, and the chain then says `standby_missing`.
No fix was tried. `FullRing` in `admission_test` is expected to fail.

**In 0.5.0** a change of the plant marks a standby by the planner's own rule: only if the empty plant has a pair that is apart. It had marked every pair that shares a part with a way around,
and only a new standby cleared the mark, for which a full ring has no room. `FullRing` passes.
