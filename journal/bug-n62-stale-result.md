# N62: a stale result was told as good

An independent tester that is a model found it. After a repair to a later phase, results that were 139 ms old reached the PLC as good, against a
deadline of 40 ms.

**Cause.** While two grants exist, the camera has one turn in a cycle, for the earlier release, and both carry that picture. The sink's agent named
the result by the picture, but took its deadline from the grant that brought it.

**Fix.** The deadline counts from the picture's release. A copy that keeps to its grant's times and misses that deadline is told as `late`, and
counted as `no_grant`, since `jitter` would be no lost cycle.

**Test.** `RealMoves.AResultIsJudgedFromTheReleaseOfItsPictureWhicheverGrantBringsIt` in `agent_test`.

**What would have failed.** Simply dropping such a copy keeps a grant with a later phase from ever starting, since the old one takes every turn. So
the copy still shows that its grant works.

**Cost.** Such a repair now misses the cycles until the old grant is gone, which were wrong answers before. While a drain to an *earlier* phase waits
for a broken model, the old grant's results can be late in the same way.
